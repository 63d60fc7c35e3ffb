# Which S3 requests the gateway can refuse

## Problem

Three ways to get a mixture of two versions remained: a retried boto3 download of `latest`, `aws s3 sync` into a directory
that holds another version, and ranges that continue across a restore. The design was to refuse every request that does
not name the content that it continues, including a plain GET of a changed object. But a download of `latest` with boto3
or `aws s3 cp` is ordinary use, and must work on a dataset with retention.

## What the clients send

Recorded with a logging HTTP server, for boto3 1.43 (s3transfer 0.19) and AWS CLI 2.36:

| Client | `response_checksum_validation` | Below 8 MiB | Above |
|---|---|---|---|
| boto3, CLI | default | HEAD, plain GET | HEAD, ranges with `If-Match` |
| CLI with the CRT | default | HEAD, range with `If-Match` | The same |
| boto3, CLI with the CRT | `when_required` | `Range: bytes=0-8388607` alone | That range, then ranges with `If-Match` |

After a broken body, s3transfer calls `get_object` again with equal arguments. botocore's `amz-sdk-request` counts only the
attempts of one call, so the retry is a first attempt again. It equals the first GET of a new download.

## A retried download: no refusal

| Option | Drawback |
|---|---|
| Refuse a plain GET unless all versions agree (the design) | Every small download fails once retention has deleted a version |
| Refuse it only if an earlier version is longer | A deleted version's size is unknown, so the same. From s3transfer's source, a download to a pipe mixes at any size |
| Pair each GET with a HEAD | Built and removed before: it fails behind a load balancer |
| Serve it, and show that MinIO gives the same bytes (chosen) | The mixture remains. A download by number avoids it |

I assumed that ordinary downloads already worked. They did not with `when_required`, a common setting for stores other than
Amazon's: the first range has no condition, and got 412 on every dataset with a deleted version.

| Option | Drawback |
|---|---|
| Serve every range that starts at byte 0 | pyarrow reads a footer first, and rclone's ranges run in any order, so both could mix |
| Answer such a range with the whole object | A shorter new object still fits pyarrow's buffer |
| Serve it if `User-Agent` has the transfer manager's feature id | Built (5662f47) and removed. A retry of the first range has that id too: a model-run tester got 786,432 old and 20,185,088 new bytes of a 20 MiB object |
| Refuse it, and name the default setting and the version number (chosen) | That setting cannot download a changed object through `latest` |

## `aws s3 sync`: refused

The refusal concerns only listings whose `User-Agent` names that command, so no download is affected, and `cp --recursive` is its
remedy. It shares the comparison of all versions with the unconditional range. The cost is a refused `sync` into an empty directory,
for a dataset with a changed shard or a deleted version, and for every dataset after a recovery.

## A restore: the numbers differ

Since a recovery never reuses a number, the gateway stopped comparing its open versions with the catalog each second, and
remembering replaced ones. New numbers alone were not enough: after a restore to version 1, that version looked like the only one, so a range
of `latest` could continue the lost version 2. The version list's highest number therefore includes the skipped range.

Only the comparison in each version list stayed, which keeps `latest` right if etcd and the source are restored together and nobody runs `recover`.
Ranges by number could then [mix two contents](../bugs/known-r11-gateway-mixes-restored-number.md), so the removal was a mistake, and is reversed.
