# `aws s3 sync` mixes two versions

- **Found by:** a model-run tester.
- **Symptom:** `aws s3 sync` of version 1 and then 2 into one directory kept version 1's shards of equal size.
- **Cause:** The AWS CLI skips a download if the sizes are equal and the local file is not newer. It does that with any store.
- **Mitigation:** The manual's example uses `cp --recursive`. With `--exact-timestamps`, versions of one second would still look
  equal.
- **First attempt:** The CLI names the command in `User-Agent`. For it, a00a2ba listed each object that has other content of equal
  size in some version with an ever earlier date. Every `sync` was then exact, but the files kept the false date. A model-run
  tester showed that a later upload of the directory skipped them, which is a new wrong answer.
- **Second attempt:** 4f149fa refused such a listing. No answer was wrong, but a `sync` into an empty directory failed too, for
  every dataset with a changed shard or a deleted version. Both attempts were removed.
- **No exact rule exists:** The listing request is the same for an empty and a stale directory, and the CLI decides from sizes and
  dates alone. The gateway can only answer truthfully, falsify those, or refuse both.
  The CLI sends no request for a skipped file, so nothing later can correct it. It downloads a file of equal size only if the listed
  date is earlier than the local one, which is the date of the last download. Going from version 1 to 2 needs date(2) < date(1), and
  going back needs the opposite, so no fixed date for each version works. A date that decreases with each listing was the first attempt.
- **Resolved by refusal:** The second attempt is restored, since a refusal with a remedy is better than a silent mixture. It is
  narrower now: a `sync` of the whole bucket gives each version its own directory, and is served. See [gateway-requests.md](../design/gateway-requests.md).
- **Test:** `test_directory_copies.py::test_aws_sync_is_refused_for_other_content_of_equal_size`, which also runs the remedy.
