# Wrong answers and leaks of the S3 gateway

Each occurred with default settings. Of 67 gateway tests that ran against commit 059ee5d, 29 fail
there, among them the real AWS CRT on an empty object and both `rclone sync` and `aws s3 sync --delete`.

## A number reused after a restore

Open versions were cached by number. After the restore of an older source, the catalog's version 2 had
new content, and the gateway served the lost one for as long as requests kept it from idling.

| Option | Drawback |
|---|---|
| Ask the catalog in every request | 2.7 to 4.1 ms for etcd ([control-plane.md](control-plane.md)) on a warm read of 0.23 ms, and no reads during an outage |
| Poll in the background | Every idle gateway loads the catalog, and the first request after a pause is still stale |
| Compare content ids in every version list, and fetch one when a dataset's last is 1 s old (chosen) | A numbered key can be stale for a second, or until the next retry after an outage |

`latest` fetches a version list anyway, so it is never stale. The wait for the check ends after 250 ms,
which keeps pinned versions readable without the metadata service.

Switching to the new content creates a second fault: a download of `2/KEY` in ranges would mix the two.
Ranges without `If-Match` therefore get 412 until the old content's pin times out. A gateway that never
saw the old content cannot know, so the real protection is that the catalog does not reuse numbers.

## A missing version looked empty

S3 lists a missing prefix as empty, and `rclone sync` then erased the local copy and exited with 0.
Failing only for deleted numbers is not enough: after a restore, a lost version looks unpublished, and
the local copy may be the last one. Every missing version number now fails. The code is `NoSuchBucket`,
the only "not found" of ListObjects; the tests check that s3fs and pyarrow still report a missing path.

A virtual-hosted listing had the same effect by another route. Its path is `/`, so it got the bucket
list, which has no `Contents`. It is now refused.

## Keys that XML cannot represent

pugixml wrote a carriage return unescaped, which parsers turn into a line feed, and a control character
as a reference that XML 1.0 forbids. The first is now escaped. For the second, encoding the keys without
being asked would give wrong keys to clients that ignore `EncodingType`, so the listing fails and names
`encoding-type=url`. The cost: pyarrow, which does not ask for it, cannot list such keys.

## Access

On a cluster with certificates, the gateway passed its own access on to every local user. Generating a
key at start was rejected, because clients must be configured with it anyway; the gateway refuses to
start instead. Without a key, the `Host` header must be a loopback name, against DNS rebinding.
`response-content-type=text/html` would let a crawled page in a dataset run in the gateway's origin, so
such responses carry `Content-Security-Policy: sandbox`.

## Found by the new tests

A blob that the source lacked gave 404 `NoSuchKey` for a key that exists. It now gives 500.

## Cost

Warm 16 KiB reads with `wrk`, 16 connections and one gateway thread, in ten alternating runs of 2 s on
a busy machine (load average 76 on 32 cores):

| Build | Median reads/s | Range |
|---|--:|--:|
| 059ee5d | 25,340 | 22,252 to 29,984 |
| With all of these changes | 23,056 | 18,558 to 28,048 |

The ranges overlap, but the new build was also slower in six of seven earlier pairs with two threads, so
the 9% may be real. Each request now takes the cache's lock three times instead of once, and formats a
request id. Their shares have not been measured.
