# The reader role could pin a deleted version

- **Found by:** a model-run test.
- **Symptom:** A reader certificate in a grant's `admin` list ran `pin create --deleted`, read the version, and kept `gc --adopt` from freeing it.
- **Cause:** Roles were checked for each method, and every role may create a pin. `allows_deleted` raised only the required permission.
  The existing test's reader lacked that permission too, so it passed.
- **Fix:** Every request that needs the `admin` permission also needs the publisher or admin role.
- **Cost:** None.
- **Test:** `test_grants.py::test_pin_of_a_deleted_version_needs_the_publisher_role`.
