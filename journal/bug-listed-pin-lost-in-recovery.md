# `pin list` showed a pin that a recovery then dropped

- **Found by:** The model-run tester `tcore`.
- **Symptom:** `pin create` failed with a retryable error in a source outage, and the list confirmed the pin. It was gone after
  the loss of etcd.
- **Cause:** The list included creations whose record was not yet in the source.
- **Fix:** It omits them, as an open does. A release still finds one, and makes its end durable.
- **Cost:** None.
- **Test:** `PinTest.NamedPinIsListedOnlyOnceTheSourceHasItsRecord`.
