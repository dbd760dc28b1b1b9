# Deployment on container platforms

## Problem

A node bound the address that it advertised, had no probe, and a log node failed on a volume that it did not own. A certificate from Go's
`crypto/x509` lost all but one role, any consumer could read raw authorizations, and nothing warned before a certificate expired.

## Decisions

| subject | chosen | rejected |
|---|---|---|
| listen address | one decorator of `Network` maps advertised to local addresses | a second address in the configuration of the log, the shuffle and the coordinator, none of which needs to know it |
| probes | a separate port without TLS | the HTTP port: only coordinators have one, and a kubelet has no client certificate |
| liveness | the node's own event loops only | including the coordinator session, which would restart every node during a coordinator outage |
| readiness of a log node | its own replicas | including the session: the log serves clients without coordinators |
| permissions per topic | units of the certificate, such as `OU=consume:card-counts` | access lists in the metadata. They could be revoked without a new authority, but need a stored format, commands and distribution to the log nodes |
| plain `OU=consume` | still covers every topic | narrowing it, which would stop existing consumers at the upgrade |
| groups of a restricted consumer | only those of `OU=group:` | all groups: it could take partitions from another service, or delete its offsets |
| expiry | the coordinator reads it from each node's TLS session | a field in the registration, which repeats the handshake |
| update strategy | `OnDelete` | `RollingUpdate`, which would mix releases when the image changes |
| links that leave the archive | become text; `journal/` is included | shipping the sources |

## Measured

Eight nodes in network namespaces on one busy host, 200 events/s for 35 s, `max_out_of_orderness` 50 ms. Five nodes restarted in turn, each with a new IP
address, and were ready after 2 to 5 s, JVM start included. The name cache of 1 s was not compared with the JDK's default of 30 s.

All 7,000 acknowledged records were in the log. Five were late: four were sent late, and the recount could not explain one, which was ready
after 37 ms and appended after 51 ms. An earlier run had two unexplained ones (54 and 57 ms); its script gave a restarted log node an IP address
that was in use. Their cause was not investigated.

## What was run of the Kubernetes files

| check | result |
|---|---|
| the `tls create`, `kubectl create` and `kubectl apply` commands of [the manual](../../docs/kubernetes.md), against a Kubernetes 1.34 API server and controller manager without nodes | all objects are accepted, and the ten pods are created under the `restricted` Pod Security Standard |
| the node files of `nodes/` with other directories, from the release archive, as user 10001 on root-owned data directories, one network namespace per node | three coordinators, three log nodes and two workers become ready and run the example job |
| in that cluster, at 200 events/s: each coordinator, a log node and a worker restart in turn with a new IP address | each is ready within 5 s, and no acknowledged record is lost |
| Prometheus with `deploy/prometheus.yaml` against that cluster | all targets are up, and a certificate valid for 5 days fires the expiry alert |
