# Coroutines, cancellation and the runtime boundary

## Problem

Hedging cancels the losing request while its payload may be half received. A caller's timeout must
stop every write to the caller's buffer. The simulator must crash a node at any suspension point.
All three need cancellation that is immediate and that no component can forget to handle.

## Options

| Option | For | Against |
|---|---|---|
| Asio's `awaitable` with cancellation slots | A maintained library | Cancellation is a request: the coroutine resumes with an error, and every layer must pass it on. A simulated crash would run cleanup code that a real crash does not. Every source file includes Asio |
| Own `Task` with `std::stop_token` | Standard vocabulary | The same cooperative model, plus a parameter on every function |
| **Own `Task`, cancelled by destruction** | Immediate. Scoped permits and buffers unwind by themselves. A crash is `reset()` | About 400 lines of our own. The kernel must never hold the buffer of a suspended task |

This was decided by reasoning; only the last option was built. Asio remains the resolver and the worker
queue. It was also the reactor at first; see [io-model.md](io-model.md).

## Consequences

- Sockets wait for readiness and then transfer synchronously. A completion-based receive would have
  to outlive its cancelled task.
- File operations own a reference-counted `Buffer` and release it on the loop's thread, because the
  arena's pages are not thread-safe.
- A wake-up never resumes a coroutine inline. It goes through a per-thread ready queue, so no
  component has to be reentrant.
- A child task runs inside `await_ready` rather than by symmetric transfer. Symmetric transfer relies
  on tail calls, which GCC omits under the sanitizers, so a long loop of synchronous completions
  would overflow the stack. `TaskTest.SynchronousCompletionsUseConstantStack` covers it.
- The RPC client receives a payload in a task of its own. Destroying the call cancels that task, and
  the connection then skips the rest of the payload and stays usable.
- An RPC handler can vanish at any suspension point when its client disconnects. Work that must
  finish, such as a coalesced fetch, belongs to the service's `TaskGroup`.

## Frame allocation

Each `co_await` of a `Task` allocates a frame, and glibc caches only seven free blocks of each size. Frames
now come from per-thread free lists of at most 512 KiB. By itself, that cut the CPU time of
`slow_peer --hosts 16` from 2.30 to 2.15 s in the nodes and from 1.38 to 1.28 s in the clients (one
run of both variants at the same time). AddressSanitizer builds bypass the lists.

## TLS

OpenSSL's socket BIO writes with `write()`, which raises SIGPIPE in the host application and costs
one system call per 16 KiB record. Records are therefore collected in memory and sent in batches of
256 KiB with `MSG_NOSIGNAL`. On a Unix socket, TLS only authenticates: after the handshake both ends
continue in plaintext, since the same bytes are also visible through the shared arena.

## Checksum

Blocks use CRC-64/NVME from ISA-L. XXH3 is as fast only with run-time CPU dispatch, which the packaged
xxHash library lacks, and the relocatable package cannot assume AVX2.

## Short-circuit operators

`node && co_await Refresh(*node) && has_members` crashed on a null `node`. GCC 15.3 evaluates the
`co_await` although the left operand decides, in `a && co_await x && b`, in `a || co_await x || b`, in a
`while` condition and in a function argument. It compiles `if (a && co_await x)` correctly. The three
other uses had correct forms. They were rewritten anyway, since one more operand would break them.
