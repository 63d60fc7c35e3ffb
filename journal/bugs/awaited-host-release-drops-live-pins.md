# The command that ends the wait for a host could release its running reader's pins

- **Found by:** a model-run tester.
- **Symptom:** The paused reader of an awaited `direct:` host resumed and reported. The manual's `pin release --host` then released its pin.
- **Cause:** One command had two meanings, and chose by whether the host was awaited at that instant.
- **First attempt:** `--awaited` selects the meaning that keeps the pins. The command without it stayed unsafe.
- **Fix:** Without `--force`, the command releases a direct pin only if its own machine proves the holder's exit, as a node does. It keeps the
  others, and gives a `conflict` that names `--force`.
- **Rejected:** Refusing only while the metadata nodes hear from the client. A running reader that is slow, or has just opened, is silent too, and
  each metadata node would have to answer.
- **Cost:** The release of a lost `direct:` host from another machine needs `--force`. A command of an earlier release still releases every pin.
- **Tests:** `test_plain_host_release_spares_a_reader_that_has_reported`, `test_plain_host_release_frees_the_pins_of_exited_local_readers`,
  `test_release_of_an_awaited_host_spares_a_reader_that_has_reported` and `ReleaseOfAnotherMachinesDirectPinsMustBeForced`.
