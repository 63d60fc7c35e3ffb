# One wrong address in `metadata` failed most commands

- **Found by:** a model-run tester.
- **Symptom:** With a cache node's address beside two healthy metadata nodes, 51 of 80 commands exited with 4.
- **Cause:** The [check of a server's role](node-key-impersonates-servers.md) gives a permanent error, and the first such
  answer ended the wait for a connection.
- **Fix:** Only a connection, or the refusal of every address, ends that wait.
- **Cost:** A refusal is reported after the connect timeout if another address is silent.
- **Test:** `test_server_roles.py::test_one_address_of_a_cache_node_does_not_fail_commands`.
