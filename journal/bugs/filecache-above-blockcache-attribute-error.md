# `filecache::blockcache::` raised `AttributeError`

- **Found by** a model-run tester.
- **Symptom.** A read raised `'ObjectReader' object has no attribute 'blocksize'`, as one through `blockcache::` alone always did.
- **Cause.** `blockcache::` needs an `AbstractBufferedFile`. fsspec's `filecache::` downloads with `get_file`, which bypasses that layer,
  but the [new reader](filecache-rewrites-its-copies.md) calls `open`.
- **Fix.** An `open` for reading through `blockcache::` raises `InvalidArgumentError`, which names the remedy.
- **Cost.** e71df29 read such a URL, although its manual calls the layer unsupported.
- **Test.** `test_block_cache_is_refused` in `test_fsspec_versions.py`.
