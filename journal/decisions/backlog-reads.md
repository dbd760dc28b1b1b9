# Reads of a backlog beside live traffic

## Problem

On 18 log hosts, ten consumers that read the input 40 to 100 s behind raised each second's P99 from 200 to as much as 900 ms. Each got responses of 8 MiB,
all at once. We suspected the queue in front of the node's network link, since live traffic already has its own connections, and is read from the tail cache.

## Options

| option | outcome |
|---|---|
| limit the unsent bytes | reasoned: the kernel accepts megabytes at once, and the queue is behind the socket |
| adapt the rate to the pings' round trips | reasoned: on shared hosts those vary between 2 and 11 ms without any backlog |
| classify a fetch by its size | reasoned: a fast live consumer would share the limit, and fall behind for good |
| **classify by age; small responses, in turn, at a limited rate** | built: `RecentAppends`, `BacklogPacer` |

The limit is that of a replica's rebuild, 64 MiB/s plus twice the appends. It does not apply on a node without live traffic. A read now also loads the index of the next
segment only if it needs that, since small reads would otherwise load more index than data.

## Measurement

One host, 3 log nodes in memory, 3 workers, 200,000 events/s. The loopback device was limited to 4 Gbit/s with `tc qdisc add dev lo root tbf rate 4gbit burst 256k limit 200m`.
Ten stock consumers read the input from its start, repeatedly, during the last 14 s. Other programs kept the host busy, and nothing was recounted.

| three alternating runs | P99, ms | input floor's P99 | the ten consumers, records/s |
|---|---|---|---|
| before (`ab91d435`) | 320, 427, 255 | 156, 243, 120 | 5.5M to 6.0M |
| paced | 154, 152, 105 | 84, 94, 69 | 4.3M to 4.8M |

The paced build also gives a worker's changelog reads their own connections. No worker restored during these runs, so that gain is unmeasured.

## Limits

- A link that is slower than the limit still queues one response for each consumer.
- Workers' reads of an input backlog or of a changelog are not paced, because a recovery waits for them. They can delay another job.
- Reads from a cold disk were not measured.
