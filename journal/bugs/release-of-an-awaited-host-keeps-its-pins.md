# The release of an awaited host keeps its pins

- **Found by:** a model-run test, which ran the suites while it paused etcd's leader for 1.3 s every 4 to 12 s.
- **Symptom:** In `test_host_release_requires_every_configured_metadata_node`, `pin release --host` succeeded although a metadata node was stopped.
- **Cause:** An election just after a host's death makes it awaited. The command then only ends that wait, and prints "Released the pins" while the catalog keeps them. They keep their version until the command is repeated.
- **Status:** Open, and no fix was tried. `MetaClient::ReleaseHost` could continue with the catalog's pins once it has ended the wait.
- **Fix of the tests:** The two tests of a stale pin's release use `start_without_elections`, with unchanged assertions.
- **Test:** `test_pin_of_a_host_that_was_lost_just_before_an_election_is_released`, an expected failure.
