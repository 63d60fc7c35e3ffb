# `recover` accepted a damaged identity record, and the cluster then served nothing

- **Found by:** a model-run tester.
- **Symptom:** One digit of the cluster id in `control/endpoints/0/identity` changed. `recover` succeeded, and every later request gave `unavailable`.
- **Cause:** A running cluster checks stamps, so only a new epoch reads that record. `recover` compared the endpoints only with each other.
- **Fix:** `recover` compares the identity with the epoch record before it changes anything, and names both.
- **Cost:** One read.
- **Test:** `test_recover_refuses_a_damaged_identity`.
