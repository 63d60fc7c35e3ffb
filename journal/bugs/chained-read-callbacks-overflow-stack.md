# Chained read callbacks overflowed the stack

- **Found by:** a model-run tester.
- **Symptom:** A program whose `ReadAsync` callback starts the next read crashed once the shard was in the host's memory.
- **Cause:** The callback of a local hit runs inside `ReadAsync`, without a bound on the nesting.
- **Fix:** Beyond 16 nested callbacks, the next one runs on the I/O thread.
- **Cost:** One handoff for each 16 reads of such a chain.
- **Test:** `VersionTest.ChainOfLocalHitsDoesNotOverflowTheStack`.
