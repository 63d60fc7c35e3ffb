# A listed path made a checkpoint unloadable

- **Found by** a model-run tester.
- **Symptom.** `torch.load` refused hyperparameters that came from `glob`.
- **Cause.** The path pickled as a call of `str`, which PyTorch does not allow.
- **Fix.** It pickles as two ROT13 calls of `codecs.encode`, which PyTorch allows and which give a plain string.
- **Cost.** Cache keys that hash such a pickle change once.
- **Test.** `test_checkpoint_with_a_listed_path_loads` in `test_fsspec_versions.py`.
