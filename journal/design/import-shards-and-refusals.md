# An absent import shard, and `verify` with a wrong secret

## A shard without a writer

Three of four shards were imported, the commit named those writers, and `latest` lacked a quarter of the objects. Only the importer knew
the shard count, and the committing process is usually another one.

| Option | Drawback |
|---|---|
| Compare `--commit-writers` with `--shard-count` | It exists, but only `import` has both, and writers need not be shards |
| Require each index for each location | Hosts may spell or mount one location differently |
| Each finish reports its shards, and the commit requires every index of a count equally often (chosen) | One shard alone can no longer be published as a sample |

Equal frequency also finds a missing shard of a draft's second location, and writers that disagree on the count. A client of an earlier
release reports nothing, so all hosts of one import need the same release.

## `verify` took two seconds for each refused object

It continues after a refusal, so that one forbidden original does not hide damage elsewhere. Each refusal waits for a reload of the
credentials, and 40 objects took over 70 s.

| Option | Drawback |
|---|---|
| Skip the reload if the last one changed nothing | A read could fail just after a key was rotated |
| Load the objects' tables concurrently | The time still grows with the object count |
| Stop at the first refusal | Restores the hidden damage |
| Stop at the fourth refused object (chosen) | Damage behind four forbidden objects needs a second run, by prefix or with access |

The same command now takes 8 s. My first test expected a damaged object to stay unreported after the stop. It was reported, because chunks
are verified concurrently, so the test checks the message instead.
