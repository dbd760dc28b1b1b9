# Measurements of releases 0.3.0 to 0.5.0

The performance page as it was before the final measurements of 0.6.0. It names the commit of each figure. [Performance](../../docs/performance.md) has the current ones.

## One host

The host is a KVM guest with 32 AMD EPYC vCPUs, 125 GiB, OpenJDK 17 and one virtual disk. It runs the cluster, the load and the verifier, and
nothing else. Its memory was touched once beforehand, since a guest's first touch is [slow](../decisions/page-faults.md). The log has three synced
replicas. A run lasts 25 to 30 s, so no id expires, and its first 10 to 15 s are left out of latency and CPU.

```sh
benchmarks/compare benchmarks/suites/latency
benchmarks/compare benchmarks/suites/latency --checkout ../gangway-0.2.0
```

P99 is that of the worst output topic, and CPU is in µs per event. The releases ran alternately: 0.4.0 is commit `b7ef12db`, 0.2.0 is `1cf26f3`, and the baseline is `97690cb`.
**The first run of each cell was on a quiet server. The others were on a busy one**, whose hypervisor withheld up to three cores. A dash is a run that has no result, because it exceeded its time limit.

| workers, events/s | release | P99 | floor P99 | late records | worker CPU | log CPU |
|---|---|---|---|---|---|---|
| 8, 1M, beside the recount | 0.4.0 | 156; 2,059, 589 | 88; 675, 237 | none | 3.7 to 4.8 | 2.4 to 3.9 |
| | 0.2.0 | 248; 3,181, 234 | 106; 582, 93 | 0.4 to 0.6% | 4.0 to 5.0 | 3.1 to 4.0 |
| | baseline | 256; -, 1,196 | 97; -, 291 | 4.2 to 4.7% | 4.6 to 5.5 | 4.0 to 5.5 |
| 8, 1M, recounted afterwards; busy server only | 0.4.0 | 243 | 114 | none | 4.3 | 3.4 |
| 150, 1M, recounted afterwards | 0.4.0 | 183; 1,636, 188 | 75; 390, 78 | none | 8.1 to 9.2 | 2.8 to 3.6 |
| | 0.2.0 | 268; -, 1,002 | 86; -, 275 | 0.4% | 12.1 to 12.7 | 3.2 to 3.5 |
| | baseline | - (one run; 40 s behind) | | | | |
| 150, 1M, beside the recount | 0.4.0 | 267; 1,790, 573 | 103; 339, 165 | none | 9.4 to 9.8 | 3.4 to 3.9 |
| 150, 2M, log in memory, no recount | 0.4.0 | 527; 831, 3,197 | 176; 246, 564 | | 5.5 to 6.0 | 1.7 to 2.0 |
| | 0.2.0 | 581; 2,271 | 160; 325 | | 5.7 to 6.2 | 1.6 to 1.8 |
| 4, the fleet load | 0.4.0 | 83; 101 | 65; 70 | none | 38 to 39 | 116 to 118 |
| | 0.2.0 | 94; 118 | 62; 69 | 0.01 to 0.08% | 39 to 41 | 106 to 109 |
| 4, 60 | 0.4.0 | 74; 86 | 59; 63 | none | | |
| | 0.2.0 | 88; 106 | 61; 65 | 0.1 to 0.3% | | |

Every recounted run of 0.4.0 was exact. The four clusters of 4 workers ran at the same time, on eight cores each.

Latency grows quickly once more than about 24 cores are busy. The recount takes four, and **150 workers at 2M events/s do not fit within 250 ms**.
[journal/decisions/message-cost.md](../decisions/message-cost.md) shows where the CPU goes.

At full load from the first event, a new cluster's first two seconds of output have a P99 of up to 1 s on 8 workers, and 1.3 s on 150. On the quiet server, it is
under 250 ms from the third and the fourth second. With the fleet load or 60 events/s, the first rows wait 2.1 to 2.6 s for the topic's first producers.

### Corrections

Without a late record, `benchmarks/run --workers 8 --rate 640000 --seconds 55 --warm-up 30 --drain 2 --recount none --topic-retention 20s` gave these medians and ranges
in five alternating runs. The runs end before 0.5.0 would delete any changelog, so they do not show the cost of retaining more.

| release | worker CPU | log CPU | workers' RSS, GiB | P99 |
|---|---|---|---|---|
| 0.6.0 at `48afd229` | 5.32 (5.03 to 5.59) | 4.94 (4.78 to 5.24) | 11.4 to 11.5 | 120 to 151 |
| 0.5.0 | 5.20 (5.02 to 5.39) | 4.84 (4.73 to 5.04) | 11.3 | 111 to 149 |

While every key group has late records, the workers need about twice the CPU. On four shared cores, a correction then followed the late record's own row by 0.6 to 1.3 s at
the median, and by up to 4 s while those cores were saturated or a worker had just failed. The rows' P99 rose there too. [The journal](../decisions/corrections.md#measurements) has those runs.

### Hot keys, bursts and overload

These are variants of `benchmarks/suites/hot-keys`, `burst` and `overload`, with one replica. Each is one run at commit `a7d50a85`, on a busy server, and all were exact.

| load | P99 | floor P99 | cores withheld |
|---|---|---|---|
| 4 workers, 300K events/s, no skew | 124 | 71 | 1.1 |
| one card with half of the events | 106 | 66 | 0.7 |
| one input partition with half of the events | 112 | 66 | 0.5 |
| 8 workers, 300K events/s, with 10 s at 1.5M | **8,959**; 215 in a run at `f2331755` | 8,155 | 5.5 |
| 1.6M events/s for 30 s into one data loop, which processes 620K | 45 s | 82 | 1.9 |

## Several hosts

The hosts are unselected AMD EPYC VMs on shared servers, with 4 GiB per core and OpenJDK 17. Their memory was touched once beforehand, and the busiest log host lost up to a quarter of its cores to other tenants.
Nodes start as in [deployment](../../docs/deployment.md). The log has 18 hosts of 8 cores and three synced replicas. The [tools](../../docs/verification.md) run on hosts of their own, whose clocks must agree to about 1 ms:

```sh
gangway load --bootstrap-servers $LOG --rate 2000000 --duration 380s --producers 2 --processes 4 --process-index 0 --start-time $START --warm-up 7s --report load0.json
gangway verify job.yaml --bootstrap-servers $LOG --mode latency --share card-counts:0/1 --no-input-floor --latency-consumers 4 --warm-up 20s --stop-file ended --faults-file faults.txt
gangway verify job.yaml --bootstrap-servers $LOG --mode recount --share card-counts:0/6 --load-report load0.json ... --load-report load3.json
```

Each output topic has one latency host, and one of them also measures the floor. Fourteen hosts share the recount, after the load. All runs have 2M events/s from the first second, and
last 380 or 390 s unless stated. The first 20 or 30 s are left out. Cells are of the worst output topic, with one figure for each run.

| workers | commit | P50 | P99 | P99.9 | floor P99 | late records |
|---|---|---|---|---|---|---|
| 150 on 14 hosts of 8 cores | `6d13b991` | 144, 145 | 214, 234 | 272, 458 | 104, 111 | none; not recounted |
| the same on other hosts | `096220d6` | 159 | **302** | 455 | 134 | none; all 760M events recounted exactly |
| 150 hosts of 2 cores, `parallelism: 75`, `replicas: 2`, three worker faults in each run | 0.3.0: `120f3af3` with `f4723b59` | 155, 155, 160 | 243, 245, 234 | 411, 371, 405 | 130, 123, 126 | none; not recounted |
| 150 hosts of 2 cores, one copy, 150 s | `b48400b5` | 295 | **997** | 1,152 | 133 | not recorded |
| 500 on those hosts, 70 s | `b48400b5` | 323 | **854** | 1,052 | 125 | not recorded |

In the last two runs, one load host lost 4 of its 8 cores, and its acknowledgements took 0.6 to 0.8 s at P99, against 50 ms on the others. Results wait for such a producer, and the floor does not.
Release 0.2.0 was not run beside these; on such hosts it had a P99 of 498 to 570 on 15 hosts, and 430 on 150.

The 150 workers took 17 to 18 cores, the 500 took 41, and the log 22 to 23. With 500 workers, the first limit is a coordinator host of 2 cores. On a new cluster, P99 is above 300 ms for the first 10 to 30 s.

[journal/measurements/latency-on-hosts.md](latency-on-hosts.md) traces the latency.

### Faults

One run at `cab086d0` had 150 workers on 14 hosts, no spare slot and no late record. It was not recounted. The worker faults came in three rounds with full state; during the third, P99 was above 250 ms
between the faults too. The two copies are those of the runs above. Figures are in s, for the worst output topic.

| fault | stall | catch-up | stall with two copies |
|---|---|---|---|
| a worker killed | 0.67, 1.04, 1.30 | 7.1, 8.7, 9.4 | 0.50, 0.30, 0.21 |
| a worker paused for 5 s | 1.17, 1.16, 1.55 | 1.9, 1.4, 5.0 | 0.17, 0.39, 0.26 |
| a host cut off for 10 s; with two copies it had one worker | 1.52, 1.06, 2.56 | 9.3, 1.4, 8.2 | 0.24, 0.18, 0.26 |
| a host's 11 workers killed | 0.81, 0.88, 1.45 | 10, 1.1, 10 | |
| a worker drained | 0.42, 0.43, 2.16 | 9.7, 5.4, 9.8 | |
| the active coordinator killed | 0.13, 0.13, 0.15 | 0 | |
| the same, paused for 5 s | 3.70, 0.14, 0.16 | 5.8, 0, 0 | |
| a log node killed that leads only job shards | 0.31 | 0.26 | |
| all workers killed; their start takes 8 s | 38 | over 45 | |

Catch-up ends at the last row above 250 ms, so a noisy second prolongs it, up to the fault's reversal after 10 s. In the first two rounds, P99 was below 1 s within 3 s.
The cause of the 3.7 s has since been [removed](latency-on-hosts.md#the-coordinator-under-many-registrations), which only a test shows.

After pauses of all workers, backlogs of 56M and 60M events drained in 16 and 39 s. One of 30M had not drained after 23 s. In the two slow drains, [log nodes were excluded](latency-on-hosts.md#backlogs) as slow.

The stalls after a fault of an input shard's leader depend on the watermark's waits. These are from `tools/fault-matrix/run LOAD FAULT... --rate 2000 --producers 30 --source max_out_of_orderness=`,
with default clients and timeouts. Each client ran once with keys and once without, while two clusters shared eight cores and a busy disk. Figures are in s.

| fault | Java | librdkafka | records that the fault made late |
|---|---|---|---|
| `kill` | 2.8, 3.4 | 2.7, 3.4 | one in each librdkafka run, of a producer that was idle until after the hold |
| `pause-0.1` | 2.6, 2.6 | 2.7, 0.4 | 0 |
| `pause-0.3` | 1.9, 2.6 | 8.9, 1.8 | 0 |
| `pause-5` | 7.7, 7.8 | 9.7, 7.9 | 0 |
| `pause-35` | 38, 38 | 38, 39 | 0 |
| `partition-20` | 32, 33 | 12; one run, with the options below | 0 |
| `drain` | 2.6, 2.6 | 3.9, 2.8 | 0 |
| `rolling-restart`, for each node | 2.6 to 3.5 | 2.7 to 3.6 | 0 |
| `full-disk`, for 10 s; one run | 17 | 16 | 0 |
| `cluster-restart`, beyond its commands' time | 6 | 10; 23 in a third run | 0 |

One Java run also had 275 late records in its first 30 s, which left their cold clients late.
A steady load stalls for 1.1 s in `pause-5`, and for 7.6 s with `--short-lived` producers beside it.

These are `partition-permanent` with `--rate 600 --producers 40 --workers 1 --source max_out_of_orderness=150ms`, on five busy cores, often beside a second cluster:

| load | stall, s | catch-up, s | records that the fault made late |
|---|---|---|---|
| librdkafka 2.13.2, four runs | 5.0 to 11.9 | 5, 13 and 13. One run stayed above 250 ms, as before its fault | 0 to 2, all of idle producers |
| the same with 200 producers at 19,000 events/s; one run | 6.4 | above 250 ms throughout | 4 |
| Java, 4 producers that never restart; one run | 37 | 37 | 0 |
| Java, keyed and keyless; one run each | 75 | 76 or more | 656 and 351, of restarted producers that [bootstrap from the silent host](../../docs/kafka-clients.md#a-silent-log-node) |

A log node that led only job shards was stopped for 100 ms of every second, in alternate periods of 10 s. The median of each second's P99, over all partitions, was 177 ms with that and 170 without.

## Window rules

The operators of one member of 8 at 1M events/s, without the shuffle and the log, with full 60 s windows. Each rule is added to both window stages. Figures are
thread CPU time on the 32-vCPU host while other work kept it busy. The benchmark's members took turns on one core, in three runs in which the plain count took 1,028, 1,250 and 1,373 ns.
This command runs them one after another:

```sh
benchmarks/jmh/run runBarrier -p eventsPerMs=125 -p keyGroupCount=16 -p options=STANDARD,SUM,MAX,DISTINCT
```

| `options` | rule or format | ns per event, median | times the plain count |
|---|---|---|---|
| `STANDARD` | none | 1,250 | 1 |
| `NESTED` | keys and time in nested Avro records | 1,369 | 1.06 to 1.09 |
| `FILTERS` | a `where` and a `having` that everything satisfies | 1,461 | 1.08 to 1.17 |
| `REGISTRY` | schema ids; half of the records have other fields, in another order | 1,546 | 1.19 to 1.24 |
| `SUM` | a sum | 1,675 | 1.22 to 1.34 |
| `SUM+DECIMAL` | a sum of Avro decimals | 1,699 | 1.25 to 1.36 |
| `INCLUDE` | a row for each event, with two fields | 1,874 | 1.45 to 1.50 |
| `MAX` | a maximum | 1,913 | 1.45 to 1.53 |
| `MIN+MAX` | a minimum and a maximum | 2,297 | 1.76 to 1.84 |
| `COMPOSITE` | card and merchant as the key | 2,325 | 1.80 to 1.86 |
| `DISTINCT+PLAIN_MERCHANTS` | the merchants of each card, in that stage only | 1,809 | 1.45 to 1.47 |
| `DISTINCT` | also the cards of each merchant | 2,382 | 1.84 to 1.90 |
| `JSON` | JSON input and rows | 1,874 | 1.49 to 1.50 |
| `JSON+NESTED` | with nested objects | 1,980 | 1.55 to 1.59 |
| `JSON+SUM+DECIMAL` | with a sum of decimals | 2,361 | 1.84 to 1.89 |

The table precedes 0.6.0's operators. Against it, on a busy host, [decoding and deduplication](../decisions/event-path.md) now take a fifth less, and the plain [window stages](../decisions/window-state.md) a tenth less.
In single runs, window stages **take more** with a distinct count (49%), a composite key (21%), a sum (19%) or string cards (15%).

Events of a hot key combine only if their values for each distinct count are equal. The card stage's state has 17.5 bytes per event, 80 with a distinct count, and 83 with a minimum and a maximum.

## job run

`job run` and DuckDB 1.5.6 alternated three times on the same four cores. Both wrote JSON Lines to files, except for 30M rows, whose output was discarded. DuckDB writes its rows unordered
and keeps every id; `job run` orders them by time. For 10M rows, both give the same rows. The host's load average was about 26 for the first two inputs, and 28 to 52 for the others.

```sh
benchmarks/job-run/duckdb_jobs.py generate card-velocity input.jsonl 10000000 100 sorted
taskset -c 0-3 bin/gangway job run examples/card-velocity.yaml --input input.jsonl > rows.jsonl
taskset -c 0-3 benchmarks/job-run/duckdb_jobs.py run card-velocity input.jsonl .
```

| job and input | `job run`, s | peak GB | DuckDB, s | peak GB |
|---|---|---|---|---|
| `card-velocity`, 10M rows of 100 s, JSON Lines | 6.7, 6.2, 6.1 | 0.8 | 4.4, 4.2, 4.5 | 1.2 |
| the same as CSV | 6.8, 6.4, 6.4 | 0.8 | 4.2, 4.1, 4.3 | 1.8 |
| `card-spend`, 10M shuffled rows of 30 days, JSON Lines | 14.9, 16.1, 14.0 | 0.5 | 55.2, 22.0, 16.0 | 3.1 |
| `card-velocity`, 30M shuffled rows of 300 s, CSV, `-Xmx256m` | 77.1, 34.2, 26.7 | 0.4 | 25.7, 21.7, 14.1 | 4.6 |

So `job run` takes about 1.5 times as long as DuckDB for plain counts, less for aggregates, and less memory for each input.

## Other engines

`benchmarks/compare benchmarks/suites/peers` runs the same job and load on Flink, Hazelcast Jet and Kafka Streams. Each engine shares four cores
with its log, which has one replica. A row is one run of 60 s, measured over the last 30. The peers ran earlier, beside two or three other clusters on separate cores.
"Delivered" counts unique rows, so it is 99% of a rate that is sustained.

| engine | offered/s | delivered/s | P50 | P99 | worker µs per event |
|---|---|---|---|---|---|
| Gangway, `917ff8af`; a quiet server, measured over the last 15 s of 40 | 1,400K | 1,385K | 101 | 204 | 1.6 |
| Gangway, `a7d50a85`; a busy server, beside the recount | 1,400K | 1,188K | 4,587 | 6,707 | 1.9 |
| Flink 2.2.1, heap state, 5 s checkpoints | 250K | 240K | 6,991 | 11,199 | 13.5 |
| Jet 5.7.0, exactly once, 100 ms between snapshots | 100K | 97K | 627 | 1,262 | 24.5 |
| Jet, exactly once, 5 s between snapshots | 300K | about 300K | 8,119 | 11,279 | 9.9 |
| Jet, at least once, 10 s between snapshots | 250K | 245K | 90 | 1,106 | 11.2 |
| the same | 350K | 326K | 917 | 2,437 | 8.8 |

Gangway delivers 5.0 to 5.8 times Flink's rate, and about four times Jet's. On the busy server, an offer of 1,700K delivered no more.
Jet uses its own full snapshots, so its latency grows with its state, and its CPU includes idle spinning. Kafka acknowledges without `fsync`, and the peers' rows are not recounted.

## From Kafka to Kafka

`benchmarks/compare benchmarks/suites/bridge` runs the job exactly once between the topics of one Kafka 4.2.1 broker, at 10,000 events/s, with `read_committed` consumers.
Each engine shares eight cores with the broker, while other work kept the rest of the host busy. The cells are three alternating runs of 40 s, measured over the last 20, in the worst output topic.

| engine | P50 | P99 | cores without the broker |
|---|---|---|---|
| Gangway with one replica and its [bridges](../../docs/bridge.md), at `abb4907e` with the change of `7163c8b5` | 95, 97, 101 | 182, 153, 234 | 2.2 to 2.3 |
| Flink 2.2.1, RocksDB with the changelog backend, 50 ms checkpoints | 178, 181, 198 | 312, 483, 328 | 2.9 to 3.2 |

The input floor had a P99 of 66 to 68. Gangway had 16, 0 and 0 late records of 400,000; Flink's were not counted, and neither output was recounted.

`benchmarks/bridge-rate` times several threads and processes. With one thread for each topic, in one run at 600,000 events/s, with 16 cores and the data in memory, they delivered 556,000 unique rows/s and fell
behind. The import took 1.2 µs of CPU per event and 5 GiB, and the four exports together 3.7 µs and 8.4 GiB. At 300,000 events/s without a ramp, the export of the unique rows
was 12 s behind before it caught up.

## Lookups, long state and failures

Their targets have not been measured on a quiet host yet. The journal has single runs of [lookups](../decisions/lookups.md), [long state](../decisions/long-state.md) and
[failures](recovery-on-one-host.md). In the last, a killed worker stalled rows for 1.6 s, against 1.3 s in 0.5.0.

## Soak

One run of two hours at `baac21ce` had 20,000 events/s, 4 workers and 11 faults, by [this method](release-0.2.0-soak.md#method). It shared an overloaded host, which apparently was suspended for 28 and 100 s.
All 144M acknowledged records were found, and every row agreed with the reported watermarks. But **37,870 records were late**, of which the load had sent 34,021 late; the others are unexplained.
That commit precedes the watermark changes of 0.4.0. The median second had a P99 of 156 ms. Disk use and file descriptors were flat, and the RSS of a log node and a worker rose until the last half hour.

## Earlier measurements

These were not repeated after release 0.2.0: [the operators alone](release-0.2.0-operators.md),
and [the log against Apache Kafka, input formats, TLS and group sizes](release-0.2.0-one-host.md).
