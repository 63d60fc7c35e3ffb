# A copy of a node's `state_directory` released the original's pins

- **Found by:** a model-run tester, from [the record of the removed detectors](../design/copied-clusters.md).
- **Symptom:** `gc` freed a deleted version that a reader on the original machine had open.
- **Cause:** Another boot id in the saved history counted as proof of a reboot.
- **Fix:** `BootHistory` needs two further facts. The history has this machine's advertised host and `/etc/machine-id`, and for
  10 s no metadata node that answers has heard a second node of that name. The earlier detector asked only one metadata node,
  and missed every copy whose original's node was down.
- **Open:** A copy with the original's name, advertised host and machine id, while the original's node is down or partitioned.
  The service then receives the same messages as after a reboot, and the original's readers send none. Hardware addresses also
  change in real restarts of virtual machines, and only root reads the DMI UUID.
- **Cost:** A reboot releases its pins 10 s later. After one that changes the host or the machine id, they stay as stale pins.
- **Tests:** CopiedStateTest.
- **Closed:** A reboot [needs a readable, unchanged DMI UUID](../design/source-lease.md#majority-reboot-and-a-moved-etcd). A clone that has it too sends the same messages as a reboot.
