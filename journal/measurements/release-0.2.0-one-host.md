# Measurements up to release 0.2.0: one host and peers

"Current" means release 0.2.0, whose rows waited for a global commit. [Performance](../../docs/performance.md) has today's figures.

The host is a KVM guest with 32 AMD EPYC vCPUs, 125 GiB, OpenJDK 17 and one virtual disk that sustains 700 to 1,000 MB/s. Nothing else ran on it. **Each figure is one run**, of 30 to 55 s unless stated, so no state
is full. The current code is `a3614c3`; a figure that names no commit is from an earlier one. Latency is in ms, for the worst output topic, at a stock consumer, after a warm-up of 12 to 25 s. It includes the 50 ms of `max_out_of_orderness`. "In memory" means `--data-parent /dev/shm`,
where a sync costs nothing. Runs without a recount keep their topics for 10 or 20 s.

## Against the baseline

Commit `a3614c3` alternately with `baseline` (`97690cb`) on 8 workers, and with `1c0c2b3` on 150: three runs each, with three replicas. The guest had touched its memory before.

```sh
benchmarks/run --workers 8 --rate 1000000 --ramp 8 --seconds 35 --warm-up 15 --drain 2
benchmarks/run --workers 150 --rate 2000000 --ramp 15 --seconds 50 --warm-up 25 --drain 2 --data-parent /dev/shm --recount none --topic-retention 20s
```

| workers, events/s | commit | recount | P99 | late % | worker µs per event | log µs per event |
|---|---|---|---|---|---|---|
| 8, 1M, beside the recount | `baseline` | exact | 245, 372, 234 | 0.08, 0.08, 0.04 | 5.1 to 5.3 | 5.4 to 5.7 |
| | `a3614c3` | exact | 161, 155, 226 | 0.006, 0.001, 0 | 4.9 to 5.0 | 3.6 |
| 150, 2M, in memory | `baseline`, in an earlier comparison | | no run finished within its 88 s | | | |
| | `1c0c2b3` | none | 10,799, 371, 490 | unknown | 7.4 to 7.9 | 2.0 to 2.1 |
| | `a3614c3` | none | 1,293, 331, 274 | unknown | 7.6 to 8.1 | 1.9 |

P50 on 8 workers is 137 to 146 ms for `baseline`, and 111 ms now. The two runs that first touched the memory had a P99 of 679 and 252 ms. On a guest whose memory had not been touched just before, 150 workers had a P99 of
5 to 8 s with `a3614c3` (four runs) and with `1c0c2b3` (one).

On 8 workers at 1M events/s, most of a worker's CPU is the fixed cost of 100 epochs a second.

## Rate and latency

`benchmarks/run --workers N --rate R`, with three replicas on the disk.

| workers | events/s | recount | P50 | P99 | limit |
|---|---|---|---|---|---|
| 8 | 1M, three runs | none | 105 to 108 | 145 to 155 | |
| 8 | 2M | none | 213 | 7 s | the disk, after 25 s at the full rate; until then each second's P99 is below 255 |
| 8 | 500K, with 10 s at 1.5M | exact, 0.04% late | 122 | 182 | |
| 8, one replica (`suites/burst`) | 300K, with 10 s at 900K; 1.5M; 2.4M | exact, at most 0.001% late | 96; 106; 2 s | 124; 149; 3.4 s | five times is the largest burst that held; the limit was not traced |
| 150 | 400K, with 10 s at 1.2M | exact, 0.08% late | 171 | **540** | the append step, 281 ms at P99 |
| 150 | 100, most partitions idle | exact | 107 | 148 | |
| 150 | 1M | none | 156 | 201 | |
| 150, `9adb5c1`, for 395 s | 1M, with all 300M ids | exact, 0% late | 196 | **375** | no second of the last 170 s had a P99 above 284 |
| 150 | 1.5M | none | 569 | 2 s | the disk, after 15 s at the full rate |
| 150 | 2M | none | 8 s | growing | the disk |

Three replicas write 455 bytes per event, so 2M events/s need 900 MB/s of one disk. The long run kept its topics for 60 s, its recount had a heap of 34 GiB, and builds used up to four cores beside it.

A cluster [warms up](../../docs/architecture.md#warm-up) before its first event, but the first one or two seconds at full rate usually still miss 250 ms. Over the first 8 s, P99 is 175 to 225 ms on 4 workers at 300K events/s, and 259 to 335 ms on 8 at 500K
([method](../decisions/worker-warm-up.md)). With 150 workers or with four cores it reaches seconds. Records are late meanwhile if their producer is not yet steady, so a short run can **miss** the goal of at most 0.01% late records.

## Where the time goes

`job status` splits recent epochs by step, for the worker that reported last, and names the worker that did so most often. P50 / P99 in the last run of each row above with `a3614c3`:

| workers | epoch | watermark | fetch | first shuffle | deduplicate | second shuffle | windows | append | consensus |
|---|---|---|---|---|---|---|---|---|---|
| 8 | 11 | 77 / 87 | 1 / 5 | 2 / 28 | 0 / 2 | 2 / 8 | 1 / 2 | 7 / 21 | 4 / 8 |
| 150 | 45 | 77 / 108 | 5 / 17 | 14 / 40 | 1 / 10 | 15 / 31 | 1 / 15 | 23 / 40 | 5 / 14 |

A row also waits for its epoch to close, for the log to publish it, and for the consumer to fetch it. With 150 workers 26 of the 32 cores are busy, so the steps include waiting for a core.

## Hot keys

The rows of `benchmarks/suites/hot-keys`, on disk and without `AlwaysPreTouch`: 4 workers, 300K events/s, one replica. Every run was exact, with no restart. The first three shared the host with the overload run below,
so each row names the unskewed run under the same conditions.

| hot | P99 | P99 without skew |
|---|---|---|
| merchant at 50% | 150 | 136 |
| card at 50% | 116 | 136 |
| input partition at 50% | 150 | 136 |
| input partition at 20% | 123 | 113 |
| event id at 50% | 106 | 113 |

All are within the goal of 20%. `suites/hot-key-layers` of release 0.2.0 separates the two layers, with one card at 50% of 300K events/s. Each run was exact, and the workers' RSS was 4.7 GiB of pre-touched heaps in each.

| variant | P99 of the other partitions | P99 of all | worker µs per event |
|---|---|---|---|
| default | 106 | 106 | 3.3 |
| combining off | 103 | 103 | 3.5 |
| combining off, and the hot key group slowed | 104 | 102 s | 3.5 |

## Overload

| case | result |
|---|---|
| 1.6M events/s for 60 s into one data loop that takes 770K (`suites/overload`) | exact, 0.33% late, no restart; latency peaks at 64 s, no partition is silent for over 0.4 s, and the backlog drains. The worker's RSS is 5.3 GiB of an 8 GiB heap |
| a job drains 12M events while another shares its two data loops (`benchmarks/isolation --data-parent /dev/shm`, `7f41e8e`, three runs) | the other job is exact, with a P50 of 95 to 105 ms and a P99 of 112 to 146 ms |

## Group size

`benchmarks/run --workers N --rate 50000`, so that nearly all of the cost is per epoch. More than 64 workers on this host use only the C1 compiler.

| workers | routing | epoch | worker cores | close to commit, P50 / P99 | rows, P50 / P99 |
|---|---|---|---|---|---|
| 32 | cells | 14 | 5.2, of which 2 compile | 18 / 32 | 179 / 240 |
| 150 | cells | 45 | 8.7 | 31 / 40 | 207 / **267** |
| 150 | mesh | 90 | 21.3 | 303 / 420 | 494 / 603 |
| 300 | cells | 84 | 13.2 | 100 / 395 | 282 / 397 |

At this rate the producers are [steady, with gaps in single partitions](../../docs/semantics.md#steady-producers). These rows predate the rule for them, so their watermark trails the clock by 145 ms. With it, 150 workers had a
watermark lag of 89 ms and a P50 of 169 ms; that run lost 0.9 cores to steal, and its P99 was **396 ms**.

An epoch costs each worker 2.6 to 3.7 ms of CPU from 150 to 300 workers, so one host cannot hold 1,000. On separate hosts, the active coordinator's one thread would be the first limit: it uses a quarter of a core
at 150 workers and 45 ms epochs, and its work grows with n. Each of an epoch's waits would also be for the slowest of 1,000 paths; that already sets the latency at 150.

150 workers of the current code start in 11 s. A minute later the idle cluster uses 0.77 cores.

## Flink and Kafka Streams

Every engine runs the example job exactly once, under the same `gangway load`, and the same stock consumers measure its latency. The workers, the
coordinator and the log or Kafka brokers share four cores; the tools use others. The host is a KVM guest with 32 AMD EPYC vCPUs, 125 GiB and one virtual disk.
The versions are Flink 2.2.1, Kafka and Kafka Streams 4.2.1, and OpenJDK 17.

A range covers three runs; any other row is one run, and [the journal](peers.md) has the rest. The first table's rows were measured one by one, each beside one other cluster on separate
cores. Rows marked * are of release 0.1.0 and ran beside three, which cost Flink about 13%. Gangway's first row needs memory that the VM has touched before, and was not recounted: in a new VM, with parallelism 4, it
delivered 1,117K, exactly.

### Rate, CPU and latency

The load runs at a quarter of its rate for 10 to 15 s, and the figures cover about the last 30 of 55 to 80 s. "Delivered" counts unique rows, so it is 99% of a rate that
is sustained. CPU is in µs per offered event.

| engine | replicas | offered/s | delivered/s | P50 ms | P99 ms | worker CPU | log CPU | worker RSS GiB |
|---|---|---|---|---|---|---|---|---|
| **Gangway** | 1 | 1,400K | **1,383K to 1,387K** | 103 to 125 | **185 to 290** | 1.6 to 1.7 | 0.5 | 6.8 |
| Flink, heap, 5 s checkpoints | 1 | 250K | 194K to 217K | 6,263 to 10,295 | 9,223 to 14,079 | 13.2 to 14.0 | 1.7 to 1.9 | 16.6 |
| Kafka Streams, heap * | 1 | 75K | 74K | 555 | 1,093 | 39 | 10.9 | 16.2 |
| Flink, RocksDB and changelog, 50 ms checkpoints * | 1 | 10K | 9.9K | 181 | 364 | 166 | 96 | 9.0 |
| **Gangway** * | 3 | 700K | **690K** | 240 | 439 | 1.7 | 2.3 | 5.5 |
| Flink, heap | 3 | 130K | 123K | 5,459 | 8,375 | 13.7 | 16.4 | 16.6 |
| Kafka Streams, heap * | 3 | 50K | 21K | growing | growing | 16 | 64 | 16.2 |

No peer has a P99 under 250 ms on four cores, even at 10,000 events/s. With three replicas Gangway misses it too at 700K, where the three log nodes take over half of the CPU. The peers' heaps are
preallocated, so their RSS is a setting and not a need.

When one of two workers is killed at 40,000 events/s *, output stalls for **133 ms** in Gangway, and for 9,072 ms in Flink with a 200 ms heartbeat and a 100 ms restart
delay. Kafka Streams' recovery is not measured.

The comparison favors the peers in three ways. Kafka acknowledges without `fsync`, while Gangway's log syncs every write. Flink's checkpoints have one copy.
The peers drop late records and write no exception rows, and their rows are not recounted. It favors Gangway in one: a peer's JVMs need more warm-up, and have 40 to 50 s.
No run is long enough for an id to expire.

### One call of the suite

Commit `85fee3c`. Builds and tests ran on other cores and used the same disk, which affects the engine that syncs. Gangway's runs were exact.

| engine | replicas | offered/s | delivered/s | P50 ms | P99 ms | worker CPU | engine CPU |
|---|---|---|---|---|---|---|---|
| **Gangway** | 1 | 1,400K | 1,386K | 218 | 481 | 1.5 | 2.5 |
| Flink, heap | 1 | 250K | 224K | 7,127 | 10,335 | 13.7 | 15.4 |
| Flink, RocksDB and changelog | 1 | 10K | 9K | 163 | 307 | 120 | 242 |
| Kafka Streams | 1 | 75K | 74K | 638 | 1,334 | 42 | 52 |
| **Gangway** | 3 | 700K | 691K | 484 | 1,027 | 1.7 | 5.3 |
| Flink, heap | 3 | 130K | 83K | 23,951 | 30,031 | 12.9 | 30 |
| Kafka Streams | 3 | 50K | 25K | 50,367 | 52,767 | 21 | 78 |

A worker's kill stalled Gangway for 235 ms, and Flink for 7,652 ms.

### The log and Apache Kafka

`benchmarks/compare-logs --engine-cores 0-3 --tool-cores 4-31` runs Kafka's own producer performance tool without a rate limit: 100-byte records, `acks=all`, 12 partitions.

| replicas | options | log | records/s | log CPU, µs per record | MB/s to disk |
|---|---|---|---|---|---|
| 1 | `--log-nodes 1 --records 40000000` | Gangway | 5.69M | 0.28 | 576 |
| | | Kafka | 5.44M | 0.57 | 0 |
| 3 | `--producers 4 --records 16000000` | Gangway | 1.62M | 2.3 | 517 |
| | | Kafka | 0.90M | 4.4 | 17 |

These rows are of release 0.1.0. Gangway is near the disk's limit. Kafka's data stays in the page cache. The runs last 7 to 18 s, so both logs still compile code.

### Formats and TLS

`benchmarks/compare benchmarks/suites/formats` measures the capacity of one data loop. Each row is one run at 900K offered events/s.

| input | events/s | relative to Avro |
|---|---|---|
| Avro | 891K, which is all that was offered, with its loop 95% busy | 1 |
| Avro, string ids and cards | 756K | at most 0.85 |
| JSON | 594K | at most 0.67 |
| Avro over TLS, in release 0.1.0 | 709K, against 717K without TLS | 0.99 |

With one loop nothing is shuffled over the network, so the TLS row covers only the traffic to and from the log.
