# An undeclared herd with slow first contacts rereads the source (open)

- **Found by:** the model-run simulations in [restore-timeouts.md](../design/restore-timeouts.md).
- **Symptom:** With first contacts of 250 ms, 128 simulated hosts read a 32 MiB checkpoint 2.6 times. Real processes of e71df29,
  with TLS on one overloaded machine, read it 1.00, 1.03 and 1.00 times on 16, 48 and 128 hosts. Those runs had no added delay of
  first contacts.
- **Cause:** Hosts time out while the first host of their redirect chain is still connecting.
- **Fix:** None. The longer wait that lowers it breaks the failover bound; see that entry.
- **Cost:** None.
- **Test:** `tests/bench/test_simulated_herd.py`, which is expected to fail.
