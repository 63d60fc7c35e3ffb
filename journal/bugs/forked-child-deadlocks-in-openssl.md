# A forked child deadlocked in OpenSSL

- **Found by:** a model-run tester.
- **Symptom:** With TLS, 8 of 4,063 children that were forked while other threads created or dropped a client hung, whatever their
  timeout.
- **Cause:** OpenSSL has process-wide locks and no fork handler. A thread takes one at its first call and at its exit.
- **Fix:** Every call of OpenSSL holds a shared lock, which a fork handler takes exclusively. A thread frees its OpenSSL state
  under that lock before it exits.
- **Rejected:** A library context for each process, since the lock of the thread handlers is global. Holding the lock for a whole
  turn of the event loop, since a callback can wait for the Python thread that forks.
- **Cost:** A shared lock for each TLS record that is received. Threads of other libraries are not covered.
- **Test:** `ForkTest.ForkWaitsForAThreadInsideOpenSsl` holds a thread inside OpenSSL with a FIFO.
