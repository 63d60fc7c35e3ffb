# A repeated compaction blocked metadata reads in a source outage

- **Found by:** a model-run review of another fix.
- **Symptom:** With the source stopped, `ls` and `pin list` hung from about 20 s after a `pin create`, although etcd had no election.
- **Cause:** After any write, each metadata node compacts etcd, and the later one gets "required revision has been compacted". That
  answer counted as a failed request and started a generation. Its verification needs the source, and every read waits for it.
- **Fix:** That answer starts no generation. It shows no lost write, and a restart or election is detected separately.
- **Cost:** None.
- **Test:** `EtcdCatalogTest.RepeatedCompactionStartsNoGeneration`.
