# `ls` showed a retention setting that a recovery then reverted

- **Found by** a model-run test.
- **Symptom.** `retention --keep all` timed out during a source outage, and `ls` showed `all`. After `recover`, a publish deleted a version.
- **Cause.** The listing reported the head's setting while it was pending. The check that protects a successor from an outdated commit also
  used only that setting.
- **Fix.** The head keeps the replaced count. Listings and `status` show it until the new record is in the source, and a commit must pass
  the check with both counts. The pending flag alone does not suffice, because a recovery also sets it, for a durable setting.
- **Cost.** Two fields in the head.
- **Tests.** `ListingShowsASettingOnceItIsDurable` and `PendingSettingDoesNotAdmitTheCommitOfAnOutdatedDraft`.
