# The first request of a cache kept its pin until the process exited

- **Found by** a model-run review.
- **Symptom.** After one read through `simplecache::` or `filecache::`, `gc` never freed that version. A layer that had received its
  target as `fs=`, `dir://` too, kept that instance's pins.
- **Cause.** fsspec's instance cache holds the first layer, and with it the target. [Later requests](bug-reused-layer-keeps-first-version.md)
  got copies of it.
- **Fix.** The instance cache holds a template without a target, and only a weak reference to a passed one. The template takes over
  the temporary directory, since a path from `open_local` outlives its layer. A `dir://` layer above Tidepool is not cached.
- **Cost.** Two requests with the same `fs=` return different layer objects, which share their copies.
- **Test.** `test_first_request_of_a_cache_releases_its_pin` and `test_layer_releases_the_pin_of_a_passed_instance` in
  `test_fsspec_versions.py`.
