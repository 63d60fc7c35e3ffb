# Commits to a stopped source blocked for minutes

- **Found by:** a model-run tester.
- **Symptom:** Of ten queued commits, eight still blocked after 120 s. Sometimes a single one did too.
- **Cause:** A commit had no deadline. It waited for the dataset's mutex and for source slots, and each
  predecessor held those for a whole `retry_timeout`.
- **Fix:** A commit ends when no probe of the source has succeeded for `retry_timeout`, counted from its
  arrival, wherever it waits. A fixed deadline would end large merges. If the source answers but refuses
  writes, queued commits share their predecessor's error. All ten commits end after 30 s.
- **Cost:** One probe of each endpoint a second while a commit has run for over a second.
- **Test:** `RebaseTest.QueuedCommitsEndWithinTheRetryTimeout`.
