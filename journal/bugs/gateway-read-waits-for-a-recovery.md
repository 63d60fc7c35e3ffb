# A gateway read waited 16 s during a recovery

One default run of `./dev chaos`, at a load average of 150 to 230 on 32 cores, violated `bounded_failover`. An S3 read of a numbered version returned the right bytes after 16.2 s.
It lay wholly inside the `recover` that follows a restored catalog, and ended just before a blocked open of the same process.

The likely cause is unconfirmed: an earlier read took 3.2 s, which exceeds the run's `--pin-timeout` of 3 s, so the gateway had to open the version again. Against that, another
read had used the pin 6 ms before. The checker skips gateway reads during a metadata fault, but does not count the time until a recovery ends as one. It is unchanged.

It recurred on a machine with little other load, so a lack of CPU is not the cause. In `recover_under_pin`, one gateway read began as etcd was killed and a peer was paused, and took 3.07 s.
The next read of the same version then waited 14.4 s, until opens worked again. Still unknown: why the first read takes 3 s, and whether earlier releases do the same.

## Cause

The guess of a slow data read was wrong. The chaos client reads one key through `latest` with `Range` and `If-Match`, as boto3 does, and the gateway resolved `latest` for each such request
before it looked at its open versions. Each range therefore waited for the metadata service, and held no lease meanwhile, so a wait of 3 s also let the version's pin expire.
1f1213b has the same order.

The gateway now looks at its open versions first. An entity tag identifies the content, so the bytes are the same, and a download saves one metadata call for each part.
A version whose pin has expired still needs the catalog.
