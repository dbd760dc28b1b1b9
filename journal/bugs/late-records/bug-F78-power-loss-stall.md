# F78: a power loss of all log hosts stops results for about 70 s (a limit for librdkafka; fixed for one silent host, and [for Java](bug-S1-restart-of-all-hosts.md))

**Found** in the fault tests (K26), and shown by a model tester. A single silent host has the same stall. Both miss the promised 60 s.

**Cause.** The hold of a silence lasts `failover_timeout`, 75 s, because a client whose requests the lost host has acknowledged sends nothing more. It gets no reset, and waits for its own timeout.

**Attempt.** Live nodes now make idempotent producers [refresh their metadata](bug-F70-stale-metadata-after-hold.md), in the hope that they leave the silent node sooner. They did not: a request in flight waited for its
timeout. These runs had that refusal and a `failover_timeout` of 50 s. Each is one run, with 6 partitions and default timeouts:

| power loss | client | longest acknowledgement, s | late records |
|---|---|---|---|
| one leader's host | Java | 30.0 | 0 |
| the same | librdkafka | 61.0 | 1,988 |
| the same | librdkafka, idempotent | 61.1 | 6,177 |
| all hosts, which reboot at once | Java | 30.2 | 0 |
| the same | librdkafka | 9.9 | 0 |
| the same | librdkafka, idempotent | 61.3 | 17,992 |

**A wrong proof.** From these runs we concluded that no hold within the promise keeps librdkafka's records on time. But that client had an unchanged address for the broker. It closes its connection as soon as the address changes,
so one live node suffices to move it: see [the redirect](../../decisions/redirect.md).

**What holds.** After a power loss of all hosts no node has a connection on which to tell a client anything, and librdkafka's `socket.timeout.ms` is 60 s. So the default stays, for that case and for the producers that leave no evidence.

**Not tried.** A rebooted host could provoke a reset by connecting from its own port to each former client. That needs every client's address on disk, fails behind NAT, and does nothing for a host that stays down.

**What users can do.** [Tuned clients](../../../docs/kafka-clients.md#short-stalls) allow a short `failover_timeout`.

**Open as F78.** Results wait 75 s instead of at most 60 s after a power loss of all log hosts, unless all producers are Java's and busy; even then, hosts that boot seconds apart cost 65 to 71 s. So they do for a silent one if [nothing shows](../../../docs/kafka-clients.md#a-silent-log-node) that the producers have left it, as when Java producers are sporadic, start or close meanwhile, or a librdkafka producer without idempotence has just started. A log node that is killed while it or its peers are cut off can count as silent. The host of a drained or removed log node [counts too](bug-removed-host-shutdown.md) if it goes down within 5 minutes. `ProducerFailoverTest` has the expected failures.
