# A transaction's glob conflicted with files that it did not match

- **Found by** a model-run test.
- **Symptom.** A transaction that globbed `run/*.csv` failed in every attempt while another process appended to `run/train.log`.
- **Cause.** The commit compared and expected everything below the pattern's literal prefix.
- **Fix.** It compares the matches and the directories that can contain one, and expects the prefix only if the pattern equals it.
- **Cost.** For other patterns, the client checks for new matches just before the commit. One that is added between the two is
  missed, and not erased.
- **Test.** `test_transaction_expects_only_the_matches_of_a_glob` in `test_fsspec_listings.py`.
