# A second node with the same name released a shared pin

- **Found by:** A model-run tester.
- **Symptom:** With two nodes of one name on a machine, a pin ended with its original process although a
  worker shared it.
- **Cause:** The refused node adopted the other's pins, and looked for sharers only of pins that it already
  knew to be shared.
- **Fix:** Every release tests for a sharer's marker. A running node marks its pin session, and no other node
  adopts, releases or dismisses anything of a marked session. A node whose name is refused adopts nothing. The
  synchronization also spares a pin that its state lacks while a process marks it.
- **Cost:** One descriptor for each node.
- **Test:** `SharedPinTest.SecondNodeWithTheSameNameReleasesNoSharedPin`.
