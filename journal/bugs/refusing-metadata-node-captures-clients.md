# A process that failed over to a refusing metadata address never left it

- **Found by:** a model-run tester.
- **Symptom:** One metadata node's certificate had expired, and the other restarted once. Every process that made a call meanwhile got
  `permission_denied` from then on. A cache node's address in `metadata` had the same effect, in plaintext with `invalid_argument`. A commit whose
  reply was lost could report the refusal of its retry, although its version existed.
- **Cause:** `MetaChannel` returned every final error before it advanced to the next address, whether the service or the connection had given it.
- **Fix:** The RPC client reports whether a call may have reached its server. A final error of a call that has not is a failure of that address. It
  is returned once the call has tried every address, and only if no attempt may have reached a server; otherwise the retries continue. A commit's
  retry that a grant refuses gives `unavailable`.
- **Rejected:** Advancing after every `permission_denied`, which audits each refusal of a grant twice. Waiting until every address refuses, which
  delays the refusal of a client's certificate by `metadata_timeout` while one node is down.
- **Cost:** One more request after an `invalid_argument`, to tell a metadata node from another server. While the only valid node is down, calls
  give `permission_denied` and do not wait for it.
- **Tests:** `test_client_leaves_a_refusing_address`, `test_refused_retry_of_an_effective_commit_is_no_final_error` and
  `test_refusal_is_final_while_the_other_server_is_down`.
