# Local directories for tools that take only paths

`save_pretrained`, Orbax and safetensors take no URL. Patching them was ruled out, and the mount is read-only, so `publish_directory` lends a temporary directory and uploads it after the block.

| Question | Options | Choice |
|---|---|---|
| A background writer still runs | Refuse if a thread of the block is alive: idle pools and progress bars would be refused too. A read lease on each file: NFS refuses one without a delegation, and its break sends a signal. Scan `/proc` for open files | The scan, a comparison of the tree before and after the upload, and Orbax's temporary name. A writer that is idle throughout equals a finished one |
| The publish fails | Remove the files, as after a failed block | Keep them. They may be the only copy of a long job's result |
| A killed process | Compare process ids, which containers and reboots reuse. Remove by age, which a long save exceeds | An `flock`, which the next call tests. The name has the boot id: with host-local locks on a shared parent, a host removed the active files of another, which then published the rest |
| Several ranks | A rank count and a barrier as arguments. The last writer commits, so the others return before the version exists | The caller passes a `Draft` with a named writer, and commits with its own collectives |
| Reading | A cache that a host's ranks share needs eviction, and a tool may change its files | A private copy. The mount already shares bytes |

The examples ran with transformers 5.17 on one and two ranks with separate output directories, and with Orbax 0.9.0 and JAX 0.9.0, the newest pair that conda-forge resolved for Python 3.12.
That Orbax cannot save a `jax.Array` of that JAX even without Tidepool, so the example saves the result of `jax.device_get`. Sharded arrays are therefore untested.

## The directory of a killed process

`publish_directory` and `open_directory` create the directory below `parent_directory`, by default `$TMPDIR`, and remove it after the block. That of a killed process is removed by the user's next call with the
same parent, on the same host and before its reboot: a lock cannot show that another host's directory is unused.
