# What `latest` means in the S3 gateway

## Problem

One download is many range requests, and a version can be published between them. boto3 and s3fs
send `If-Match`. pyarrow sends none, so resolving `latest` for each request would return bytes of
two versions from one open file.

## Options

The last was built first; the default now refuses more (see Decision). The choice is about correctness, so there are no timings.

| Option | Drawback |
|---|---|
| Resolve once per gateway, or through a named pin | Every client silently gets stale data after a publish |
| Keep a client on one version until it is idle | A busy client never sees a new version |
| Redirect to the numbered key | Each request is redirected separately, so nothing is bound |
| Refuse every range without `If-Match` | Safe and stateless, but pyarrow cannot use `latest` at all |
| Remember the versions that each client has seen | State in the gateway, and some refusals |

## First design

Requests without a range got the newest version. A range without `If-Match` got the object from the
versions that its client had seen if they agreed, and 412 otherwise. The state was per dataset and
not per key, because a client can take an object's size from a listing and never send HEAD.

It treated a client without a record as a new one. A download therefore mixed versions after a
gateway restart, behind a load balancer, or if it paused while the same client read any other
object of a newer version.

## Second design, now `--allow-ambiguous-latest`

A missing record now means that the download may have started from any version. The range is served
only if all versions agree on the object, which needs no state. Records are per key, and a listing
page is one key interval, so opening one object says nothing about another.

The cost: a lone range request for an object that has changed gets 412 until the client sends HEAD,
`If-Match` or a version number.

## What no gateway can decide

These two histories send identical requests: HEAD, range, (publish, restart), HEAD, range.

1. pyarrow reads a file, and reads it again after the publish. The last range needs the new version.
2. pyarrow opens the file a second time and continues with the first handle. It needs the old one.

Refusing both is the only rule that never mixes, and it stops pyarrow and rclone from reading any
changed object through `latest`. Durable or shared records would not help, since nothing tells the
gateway that the first download has ended.

## Decision

The default refuses both histories, because no wrong result may be possible under default settings.
It used to serve both, which mixed versions in the second. Now every range without `If-Match` is
served only if all versions agree on the object, and the 412 names the numbered key to read.

The cost: pyarrow and rclone need a version number for ranges of a changed object, and of any object
once the dataset has a deleted version or more than 256. `--allow-ambiguous-latest` restores the
second design for clients that cannot use version numbers and never produce the second history.

## The pin timeout counted from the wrong end

A test with a 100 ms timeout failed under load, and its timeout was raised to 1 s. The cause was in
the gateway: it stamped a version as used when a request began. One part that took longer than the
timeout, as it can behind a saturated source, unbound the rest of its download, which then got 412.
Requests now hold leases, and idle time starts when the last one ends.

## Resolving keys on the event loop

Every request went to a worker thread to resolve its key, although a cached manifest page answers
without blocking. The two wake-ups were half the cost of a warm read. Median (worst) of three
alternating runs on ten cores, against one cluster:

| 16 KiB reads/s | Worker thread | Event loop | MinIO |
|---|--:|--:|--:|
| Cold, 1 connection | 225 (196) | 295 (230) | 253 (238) |
| Warm, 1 connection | 2,096 (1,857) | 4,316 (3,990) | 328 (303) |
| Warm, 64 connections | 88,353 (74,498) | 159,140 (129,806) | 5,888 (5,852) |

The cold gain is within the noise: later runs gave 1.6, 1.4 and, as the median of three, 1.0 times
MinIO's rate.

## `latest` can move backwards

The comparison covered versions 1 to the newest visible one, on the assumption that `latest` only
grows. After the newest version was deleted, curl joined 1 MiB of version 2 to 7 MiB of version 1.

| Option | Drawback |
|---|---|
| Use the gateway's record of opened versions | Empty after a restart or at another gateway, the first design's fault again |
| Try to open the next number | "Deleted" and "never published" have the same error code, and it costs a request |
| Return the highest number with the version list (chosen) | One more field, and no further request |

The same assumption was in `If-Modified-Since`: after the deletion the date of `latest` decreases, so a
poller got 304 and kept the deleted content. Two versions in one second had the same effect. Through
`latest`, a date now matches only if no other version can have had it.

## A copy of a directory mixed versions

`aws s3 sync` and `rclone copy` of `latest/` took different objects from different versions and
exited 0. A GET after a listing is the same request from a copy, which needs the listed version, and
from a poller, which is promised the newest.

| Option | Drawback |
|---|---|
| Serve the listed version | A poller silently gets stale data |
| Refuse each changed key once | A client that retries the GET mixes versions |
| Refuse while any recent listing disagrees | Listing again would not help for `--pin-timeout` |
| Refuse until the client lists the key again (chosen) | A poller that has listed gets 412 for up to `--pin-timeout` |

`ListingHistory` is separate from `LatestHistory` because a listing replaces earlier records, and a
HEAD must not: rclone and boto3 send HEAD between the listing and the GET. It stores one key interval
per run of objects and each subdirectory that the client has yet to list. After its first refused GET,
reads no longer renew a pass, so a poller recovers even if it also reads unchanged keys. A client is
still a host and a product name: a gateway has one access key, which would distinguish nothing.

Copies of 400 objects in 20 directories, with one publish that changes all of them during each copy:

| | Exit 0, mixed | Exit 0, one version | Failure |
|---|--:|--:|--:|
| Before, AWS CLI 2.36 | 6 | 0 | 0 |
| Before, rclone 1.73 | 6 | 0 | 0 |
| With the 412, AWS CLI | 0 | 0 | 6 |
| With the 412, rclone | 1 | 5 | 0 |
| With the 412 and `x-amz-meta-mtime`, rclone | 0 | 20 | 0 |

The 412 alone was expected to suffice. rclone lists again after it and skips files of equal size and
time, and two versions can share the second of their `Last-Modified`. rclone prefers
`x-amz-meta-mtime`, which now has milliseconds. Under continuous publishes, both tools failed 6 of 6.

Not solved: two simultaneous copies by one tool on one host are one client, so the later listing
replaces the earlier one's record. Their requests are those of one program that lists again. A
gateway restart also loses the record.

## Exact by rule, without histories

Both histories guessed which requests belong together, from a host and a product name. The last section
lists what still mixed, and no record can close that gap: a GET after a listing is the same request from
a copy and from a poller.

| Option | Drawback |
|---|---|
| List `latest/` and return the keys as `7/KEY` | Keys outside the requested prefix, which S3 never returns. Not built |
| Redirect the listing to the numbered prefix | The same keys, and SDKs follow only a region's redirect. Not built |
| List only if the dataset has one version | The second can be published during the copy |
| Refuse every listing of `latest`, and name the numbered prefix (chosen) | `aws s3 sync` and `rclone copy` need a number |

The refusal is 400, because a synchronizing client can take "not found" or an empty page as a reason to delete
its local copy. For the same reason the prefix `latest`, without a slash, is refused too. The top level omits
`latest/`, so a recursive copy of the whole bucket still works.

`ListingHistory`, `LatestHistory`, the client id and `--allow-ambiguous-latest`, which could mix versions by
design, are deleted. A download with `If-Match` still survives a publish without them: an entity tag identifies
the content, so any pinned version that has it serves the range, whichever client opened it.

I considered refusing every `Range` without `If-Match` too. The comparison of all versions stays, because it is
exact and stateless, and the CRT cannot download anything through `latest` without it.
