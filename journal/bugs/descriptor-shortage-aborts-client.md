# A descriptor shortage aborted the client

- **Found by:** A model-run tester.
- **Symptom:** With one free descriptor, the command line aborted and Python raised `RuntimeError`.
- **Cause:** Nothing caught the `std::system_error` of the event loop.
- **Fix:** The start of a client, and every command, convert it to an error.
- **Cost:** None.
- **Test:** `test_descriptor_limit.py::test_shortage_at_the_start_of_a_client_is_a_tidepool_error`.
