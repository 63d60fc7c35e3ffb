# A refused open created its named pin

- **Found by:** A model-run tester.
- **Symptom:** An open with `pin` and another `content_id` gave `conflict`, and left the pin on the refused
  version.
- **Cause:** Only the client compared the content id, after the creation.
- **Fix:** The transaction that creates the pin compares it.
- **Cost:** One field.
- **Test:** `PinTest.OpenOfOtherContentCreatesNoNamedPin`.
