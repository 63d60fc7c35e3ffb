# Running the deployment files

The files in `deploy/` had passed their validators. Running them, and each command of the manual as
written, found faults that no validator can see:

| Run | Fault | Fix |
|---|---|---|
| systemd in a virtual machine | The steps installed `client.toml` but not the credentials that it names | Install them for the group |
| `docker build` | `RUN --mount` needs BuildKit, which Debian 12's Docker does not use by default | `ADD` the tarball |
| A Kubernetes job | The client did not know its node's name, since a pod has its own host name. It listed the node again as a fallback peer, and `top` named the pod | The node reports its name in the reply to an open |
| Replacing an etcd member | etcd ignores `--initial-cluster-state` beside `--config-file`, so the member started under its removed identity. `etcdctl` lacked TLS settings and was not packaged | Edit the file; package `etcdctl` |
| Rebuilding the catalog after that replacement | The replaced member still had `initial-cluster-state: existing`, and exited | The steps reset it |
| Replacing the authorities under read load | The steps omitted etcd's authority and the jobs. A job that kept running failed 8 of 119 reads once the servers had new certificates; none of 123 new commands failed | The steps include both |
| Replacing a host under its old name | `pin release --host` came last, and released the pin of a running reader on the new host | Release first; the command now also keeps a node's live pins |
| Restoring the source from a backup | The next publish reused the number of a version that the backup lacked | Documented; nothing else records that number |
| The dashboard's queries under load | Idle nodes were among the slowest hosts as NaN. The test ran without traffic and counted NaN as data | Filter them; the test reads first and refuses NaN |

For the node's name, a `node_name` in each pod's configuration was the other option. One ConfigMap
serves all hosts, so that would need templating in every job.

Kubernetes' control plane did not work under software emulation on a busy machine: TLS handshakes
timed out, and the retries added load. With the control plane native and only the kubelet emulated, the
first pods ran within a minute. Neither Debian nor the conda-forge packages at hand had Grafana.
