# The first request of a cache keeps its pin until the process exits

- **Found by** a model-run review.
- **Symptom.** After one read through `simplecache::` or `filecache::`, `gc` does not free that version while the process runs. A layer
  that has received its target as `fs=`, `dir://` too, keeps that instance's pins.
- **Cause.** fsspec's instance cache holds the first layer, and with it the target. [Later requests](reused-layer-keeps-first-version.md)
  get copies of it.
- **Failed attempt.** The instance cache held a template without a target, and only a weak reference to a passed one. A `dir://` layer
  above Tidepool was not cached. That released the pins, but [broke four kinds of program](freed-layer-closes-archive.md) that
  depend on the lifetime of a cached layer. Each needed its own exception, so the change was reverted.
- **Workaround.** Create the layer with `skip_instance_cache=True`.
- **Test.** `test_dropped_layer_releases_its_pin` in `test_fsspec_versions.py`, which is expected to fail without that option.

**Closed as fsspec's own behavior.** It keeps a local archive open in the same way, as
`test_instance_cache_keeps_the_open_archive_of_a_dropped_layer` shows. `clear_instance_cache` also releases the pins.
