# Naming the cause of a misconfiguration

Times are single runs on a busy machine. "Before" is commit 059ee5d.

| Case | Before | After |
|---|---|---|
| `ls` without credentials | 30.2 s, "Connection reset by peer" | 0.02 s, names `[security]` |
| SIGKILL of an `O_DIRECT` reader while the source is paused | Still in state D after 10 s | Gone after 15, 63 and 68 ms |
| `Version.close()` while the metadata nodes are paused | `metadata_timeout` (30 s), then an error | Returns after 2 s with a warning |
| `doctor` with `--read` and `--publish` | | 0.14 s |

## Plaintext against TLS

OpenSSL sends no alert to a peer that does not speak TLS, and a reset looks like a restarting server. The
server now sends a `protocol_version` alert itself. In the other direction a plaintext server answers a
ClientHello with one frame, which OpenSSL reports as a wrong version. Neither adds a round trip to a
correct connection, as a greeting would.

## The reader that survived SIGKILL

The kernel splits a direct read into background requests and waits for them uninterruptibly, so it never
sends `FUSE_INTERRUPT`. Turning off `FUSE_CAP_ASYNC_DIO` would bring the interrupts back, but serializes the
pieces of a large read, and an interrupt does not say whether the signal is fatal: `EINTR` would become
SIGBUS in a mapping. That was not built. A blocked worker already polls every 50 ms, and now reads the
requester's pending signals from `/proc`. Reads that take less pay nothing. A reader outside the mount's PID
namespace has no PID there, and is not detected.

## Two nodes with one name

Each heartbeat replaced the other node's addresses, so the member list changed without end. Refusing a
newcomer until `absence_timeout` would delay every restart on a new port by 5 s. `NameClaims` still lets a
new process replace the old one at once, and declares a conflict only if the old one sends two more
heartbeats; one may be a delayed message of a dead process. The earlier start time wins, because the order
of arrival differs between metadata nodes. The other node's heartbeats are not refused: its replies carry
the pin rounds, and it would otherwise delay collection.

`/readyz` compared the node with its *saved* member list, so a node whose certificate every metadata node
refused was ready after a restart. It now also considers the heartbeats' errors.

## `close()`

An error at the end of a `with` block fails a job whose reads have all succeeded, and the next
synchronization of pins completes the release anyway. So it warns and succeeds.

## `doctor`

`status` returns up to 4 KiB for each node, so 4,096 prologs that each asked for it would transfer up to 64
GiB. `doctor` has a request of its own with a constant size. It compares the clock with the interval between
request and reply, so a slow metadata node cannot cause a false warning.

## Certificates of servers

`doctor` checked only the client's own certificate, so a source server's expiry came as permanent read failures.
Sending each server's expiration time through the metadata service would need three protocols. `doctor` already
connects to every metadata node, every source endpoint and its host's node, so it observes the chains that
those handshakes verify. Each server also exports its own time for an alert. Neither covers etcd's certificates.
`status` can stay healthy after an expiry, because established connections are not verified again.

## The umask in a shared directory

A publisher with umask 022 created directories in which nobody else could publish or collect. Changing the umask
would affect the whole training process. `mkdir` and then `chmod` leaves a wrong mode for ever after a crash
between the two, and refuses a concurrent writer. A directory is therefore created under a temporary name, given
its parent's mode, and renamed. This applies only below a setgid, group-writable directory, which is how a group
declares one shared.
