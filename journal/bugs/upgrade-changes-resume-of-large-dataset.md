# After the upgrade, a large dataset's state resumed in another order

- **Found by:** A model-run tester, with checkpoints that ceeaef75 had saved, before the release.
- **Symptom:** Above 1,024 objects, Lightning with `reload_dataloaders_every_n_epochs` resumed in another order or epoch without an error, and Accelerate's stateful loader refused the state.
- **Cause:** Such a dataset's fingerprint has a new form. `parse_state` accepts both, but five places then compared the saved state with a new one as text, and took the data for other data.
- **Fix:** They all use `contains_state`, which compares fingerprints by equivalence, also inside a mixture.
- **Cost:** None for equal text. An old state needs one listing of the dataset, as its load already did.
- **Tests:** The last two of `test_released_loader_states.py`.
