# A test's copy of etcd contacted its original, and panicked

- **Found by:** A CI failure of `test_copy_of_etcd_does_not_serve_while_its_original_answers`, in its set-up.
- **Cause:** With `force-new-cluster`, etcd replays its old membership before the removal of the other members, and connects to them meanwhile. The original was already running,
  and its leader's heartbeat named a commit index that the copy lacked: "tocommit(37) is out of range".
- **Fix:** The test starts the copy before the original. Both still run when the metadata node starts, and the assertions are unchanged.
- **Cost:** None. The product was not involved.
