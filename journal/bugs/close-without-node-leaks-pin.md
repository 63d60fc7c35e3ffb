# A close was forgotten with its client

- **Found by:** A model-run tester.
- **Symptom:** A version was closed while the node was down, and the client was destroyed. The pin lasted
  until the process exited.
- **Cause:** Only a task of the client repeated the close.
- **Fix:** The node releases the pins of a client whose marker is gone.
- **Cost:** None beyond the marker.
- **Test:** `PinTest.CloseWhileTheNodeIsDownTakesEffectWithoutTheClient`.
