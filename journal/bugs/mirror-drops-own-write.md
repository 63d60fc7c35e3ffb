# A mirror removed its own writer's object

- **Found by:** a model-run tester.
- **Symptom:** `write("index.json")` followed by `write_directory(mirror=True)` published no `index.json` if
  the base had that key.
- **Cause:** The mirror added a removal for each key of the base, and a writer's last entry for a key wins.
- **Fix:** The removals form a separate sorted run that precedes all of the writer's entries. Looking each key
  up in the writer's entries was rejected: it is quadratic, and misses a write by another thread during the
  mirror.
- **Cost:** A large mirror uploads its removals as manifest pages before it merges them.
- **Test:** `test_conflicts.py::test_mirror_keeps_the_objects_of_its_writer`.
