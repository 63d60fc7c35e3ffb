# What `latest` means in the S3 gateway

## Problem

One download is many range requests, and a version can be published between them. boto3 and s3fs
send `If-Match`. pyarrow sends none, so resolving `latest` for each request would return bytes of
two versions from one open file.

## Options

Only the last was built. The choice is about correctness, so there are no timings.

| Option | Drawback |
|---|---|
| Resolve once per gateway, or through a named pin | Every client silently gets stale data after a publish |
| Keep a client on one version until it is idle | A busy client never sees a new version |
| Redirect to the numbered key | Each request is redirected separately, so nothing is bound |
| Refuse every range without `If-Match` | Safe and stateless, but pyarrow cannot use `latest` at all |
| Remember the versions that each client has seen | State in the gateway, and some refusals |

Requests without a range always get the newest version. A bare range gets the object from the
versions that its client has seen if they agree, and 412 otherwise. The state is per dataset and not
per key, because a client can take an object's size from a listing and never send HEAD.

The first version forgot a client after the pin timeout, so a download that paused for longer mixed
versions. The client's last version number is now kept, without its pin. A gateway restart still
loses it; docs/s3-gateway.md lists the remaining cases that need a version number.
