# A running reader never replaced a lost pin

- **Found by:** a model-run tester.
- **Symptom:** etcd and a node's `state_directory` were lost together. The operator ended the wait for the host, as documented for a host without
  paused readers, and `gc` freed a version that a running reader had open.
- **Cause:** Only the node registered pins again. The same loss needed no lost state, only a node that stayed down.
- **Fix:** Every 5 s a client asks its node whether it knows each pin. If it does not, or is down, the client asks the metadata service. A pin that
  neither the catalog nor its list of forced releases has is lost, and the client opens the same content again, with the lost pin as the parent.
- **Rejected:** Replacing whenever the node lacks the pin undoes an operator's release, and makes every process of a host write the roster during a
  restart of its node. Refusing to end the wait while markers exist fails for a node that is down, and a marker does not name its version.
  Replacing only while the session is awaited abandons a reader that resumes later, although its version may still exist.
- **Found on the way:** The first version was destroyed after the members that a cancelled open uses, which crashed a later test.
- **Later:** New handles and forks named the lost pin, so they failed for a deleted version once the wait had ended. They now name the replacement, which the
  reader publishes without a lock, because a forked child reads it.
- **Open:** A handle that was serialized before the replacement still fails then.
- **Tests:** LostPinTest.
