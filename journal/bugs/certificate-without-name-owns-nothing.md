# A certificate without a common name owned nothing

- **Found by:** a model-run tester.
- **Symptom:** Any publisher could replace `latest` of its datasets, and any other such certificate could release its pins.
- **Cause:** Its name was empty, which means no creator for a dataset, and equals every other empty owner of a pin.
- **Fix:** The name is the first DNS, URI or email alternative name, or else the whole subject.
- **Rejected:** Refusing the certificate, which would stop the servers and readers of an authority that issues only alternative
  names.
- **Cost:** Its earlier datasets still have no creator, and its earlier pins need an administrator.
- **Test:** `test_security.py::test_certificate_without_a_common_name_is_an_identity`.
