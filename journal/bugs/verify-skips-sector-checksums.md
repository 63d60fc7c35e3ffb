# `verify` passed a truncated checksum table

- **Found by:** a model-run tester.
- **Symptom:** It reported that every checksum matched for a table that was cut to a third.
- **Cause:** It loaded only the block checksums, which precede those of the sectors. It also had the opposite mistake: every
  permanent error, such as `permission_denied`, counted as damage.
- **Fix:** It reads each table whole. Only wrong, missing, truncated or replaced bytes count as damage, and any other error fails
  the command with its own exit code.
- **Cost:** 0.2% more bytes are read. The damage of a pack's table is reported for one of its objects.
- **Test:** `test_read.py::test_verify_reads_the_whole_checksum_table` and `test_verify_does_not_report_a_refused_read_as_damage`.
- **First attempt:** Another error ended the walk. A model-run tester showed that one refused original then hid all
  damage, so the walk continues (`test_import.py::test_verify_continues_after_a_refused_original`).
