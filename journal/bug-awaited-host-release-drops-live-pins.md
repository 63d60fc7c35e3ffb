# The command that ends the wait for a host could release its running reader's pins

- **Found by:** the model-run tester `toperator`.
- **Symptom:** The paused reader of an awaited `direct:` host resumed and reported. The manual's `pin release --host` then released its pin.
- **Cause:** One command had two meanings, and chose by whether the host was awaited at that instant.
- **Fix:** `--awaited` selects the meaning that keeps the pins. The manual, `status` and `gc` name that form.
- **Rejected:** Refusing the release of a live direct pin. That is the documented purpose of `--host direct:HOSTNAME`, and nothing
  distinguishes a direct client that is slow from one that is gone.
- **Open:** The command without the flag still has both meanings, and `test_plain_host_release_spares_a_reader_that_has_reported` is expected
  to fail. Untried: refusing it while a client on that host is provably alive.
- **Cost:** A script that ends waits must add the flag.
- **Test:** `test_release_of_an_awaited_host_spares_a_reader_that_has_reported`.
