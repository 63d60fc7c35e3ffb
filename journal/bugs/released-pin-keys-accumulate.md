# The keys of pins that an operator had released stayed in etcd

- **Found by:** a model-run reading of [their introduction](released-process-pin-returns.md).
- **Symptom:** Each such release left a key until the next `recover`.
- **Cause:** The pin's session may return at any time, so no timeout could erase the key.
- **Fix:** The key names its version, and is erased once that is collected, after which no session can register the pin.
- **Cost:** One scan of those keys every 10 minutes. Keys of earlier releases stay until `recover`.
- **Test:** `KeysOfReleasedPinsAreErasedAfterTheirVersionIsCollected`.
