# A hook's pass ignored `set_epoch` and `load_state_dict`

- **Found by:** a model-run tester, before any release.
- **Symptom:** Two passes of a Lightning hook over the validation loader, each after `set_epoch(0)`, had different orders. A step method that
  restored a state after its support batch got another batch each time.
- **Cause:** Since e537e67, such a pass continues the previous one while the loader's cursor is unchanged. Both calls selected that same cursor.
- **Fix:** The position counts those calls, and a pass continues only while the count is unchanged too.
- **Cost:** None.
- **Tests:** `test_set_epoch_in_a_hook_repeats_a_finished_pass` and `test_loaded_state_in_a_step_method_repeats_a_pass`.
