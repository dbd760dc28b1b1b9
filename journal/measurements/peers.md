# Comparing with Flink and Kafka Streams

## Problem

The goal is ten times the best peer's rate on the same cores. An earlier study of the peers had its own generator and consumers, a different card
distribution, and a broker on separate cores, so its figures could not be set beside ours.

## Method

| option | result |
|---|---|
| Keep the peers' own tools | Rejected without a measurement: two loads and two definitions of latency |
| A peer is another cluster under `benchmarks/run` (chosen) | One generator, one latency monitor, one CPU accounting. The probe for the last row reads the record before each end offset, which in a transactional topic is a marker, so peers stop after a fixed `--drain` |
| 16 cores, as in the earlier study | Reasoned only. Flink reached 750K events/s there. Ten times that needs about 16 cores for the stock clients, and over 1 GB/s of disk |
| 4 cores, the log included (chosen) | The tools and the disk have room. One worker process per engine, since each further JVM compiles the same code again |

The peers' settings are the best of the earlier study's 21 runs on 16 cores: heap state with 5 s checkpoints and the parallel collector for rate, and RocksDB with the changelog backend and
50 ms checkpoints for latency. Both jobs have custom serializers, and Flink's combines the hot merchant before the shuffle. They were not tuned again for
4 cores, beyond the rows below.

## Runs that release-0.2.0-one-host.md omits

All are single runs on 4 cores with one replica. Those marked * shared the host with three other clusters, and those marked + also had 0.5 to 1 core of steal.

| engine | offered/s | delivered/s | P99 ms | note |
|---|---|---|---|---|
| Flink, heap *+ | 250K | 210K | 25,247 | no ramp |
| Flink, heap * | 200K | 183K | 8,823 | 212K of 220K alone on the host, so the comparison uses that |
| Flink, RocksDB and changelog *+ | 20K | 19.8K | 342 | |
| Flink, heap and changelog, 50 ms *+ | 40K | 39K | 3,241 | |
| Kafka Streams, heap *+ | 90K | 84K | 30,591 | no ramp |
| Gangway, 4 workers | 1,200K | 1,204K | 1,780 | a backlog for 15 s after the ramp, then 166 to 307 |
| Gangway, 4 workers *+ | 1,000K | 860K | 9,215 | |
| Gangway, 1 worker with 2, 3, 4 loops *+ | 1,200K | 1,024K, 1,233K, 1,353K | 6,439, 2,323, 2,719 | above the offered rate while a backlog drains |
| Gangway, 1 worker, 700K: Avro, strings, TLS, JSON *+ | 700K | all, except 407K for JSON | 2,019 to 11,295 | all four stalled in the same seconds; replaced by the one-loop method |

With three replicas and eight producers, the log took 1.86M records/s from Kafka's tool; Kafka's run exceeded the time limit and has no figure.

## Later runs

Two clusters ran at a time, on separate cores of an otherwise idle VM.

| engine | offered/s | delivered/s | P99 ms | note |
|---|---|---|---|---|
| Flink, heap, 20 s checkpoints | 300K | not measurable in 30 s | 27,215 | its cores were saturated; at most 16% less CPU per offered event |
| Kafka Streams, heap | 90K | 84K | 5,667 | |
| Gangway, parallelism 4 on 3 loops, a new VM | 1,400K | 1,117K | 5,963 | exact; two more runs exceeded their time limit |
| the same, epochs of 25 and 40 ms | 1,700K, 2,000K | 640K, 1,157K | 42,879, 22,831 | |
| Gangway, 3 replicas, a new VM | 800K | 354K | 17,711 | pauses of 2 s in deduplication, probably page faults |
| 0.1.0, parallelism 3, memory touched before | 1,400K | 1,383K to 1,428K | 3,077, 404, 159 | 1.52 to 1.74 µs in the worker, 0.56 to 0.62 in the log |
| `87d274b`, alternately with it | 1,400K | 1,383K to 1,387K | 201, 185, 290 | 1.62 to 1.70, and 0.51 to 0.53 |
| 0.1.0 | 1,100K | 1,089K | 277, 179, 128 | |
| `87d274b` | 1,100K | 1,089K | 150, 136, 209 | |

Four tasks on three loops give one loop half of the work, so the first comparison's 1.1M was partly that setting's limit. The two changes, parallelism and touched memory, were made together.
**The worker's CPU per event did not improve over 0.1.0.**

## Why not ten times

Ten times is 2.2M events/s on 4 cores, or 1.85 µs per event for everything. Gangway takes 2.2: 1.6 in the worker, 0.5 in the log and 0.1 in the coordinator. About a third of the operators' time is cache misses
in the state tables, and no other item has over 7% of the profile.

## Wrong guesses

- With three replicas, 2M events/s collapsed after 15 to 25 s while no thread was busy. The generator's garbage collection was blamed first; it was an effect of the backlog.
  `dd` showed 2.8 GB/s, which seemed to clear the disk, but that is a burst: it sustains about 600 MB/s, and the job writes 311 to 356 bytes per event. With the data in `/dev/shm`, the same run had a P99 of 148 ms.
- The first run in a new guest had a P99 of 571 ms, and later ones 188 to 252. See [the baseline](baseline.md).

## At a P99 of 250 ms, with Spark and Jet's incremental snapshots

Eight cores for each engine and its log, one replica in memory, single runs of 50 s, no recount.

| engine | events/s: P99, worker µs per event |
|---|---|
| Jet, incremental | 250K: 185, 14.8. 450K: 193, 9.5. 700K: 185, 7.3 |
| Spark, Real-Time Mode | 60K: 112, 73.9 |
| Gangway | 1.5M: 302, 1.9; and 210, 1.8. At 2.4M it delivered 2.08M |

Five times the best peer is **not reached**: it is about twice. I had expected Jet to end near 400K, from its 13 µs on 16 cores, but most of that was spinning, which falls as the rate rises.
Gangway's tail at this rate is in deduplication, which stalls for 40 to 55 ms every 7 s while its index grows.
The Jet job with incremental snapshots replaced the earlier one, whose latency grew with its state. Spark refuses `groupByKey` with a function in this mode, so the job groups by a column.

## The limits of Jet and Spark

`benchmarks/suites/peer-latency` has the options. Two peers ran at a time, each with eight cores for itself and eight for its clients. Gangway ran alone, with six loops. Only the last row was recounted.

| engine | offered/s | delivered/s | P99, ms | worker and log µs per event | steal, cores |
|---|---|---|---|---|---|
| Jet | 780K | all | 239, 225, 220 | 6.8 to 7.0, 2.1 to 2.2 | 0 |
| Jet | 850K | all | 853 | 6.5, 1.6 | 2.8 |
| Jet, four and six threads | 1M | 821K, 879K | 7,547, 6,939 | | 3.8 |
| Jet | 1.4M | 863K | 15,015 | | 3.5 |
| Spark | 70K | all | 228, 150, 115 | 69 to 76, 14 | 0 |
| Spark | 85K, 120K | 77K, 75K | 5,427, 15,247 | | 1.2, 1.4 |
| Gangway `ebd6f2d8`, 16 GiB | 2M | all | 141 | 1.87, 0.42 | 0.3 |
| the same, traced | 2.8M | all | 559 | 1.86, 0.39 | 1.2 |
| `37cfc040`, traced, heap not touched before | 2.4M | all | 224 | 1.69, 0.37 | 0 |
| `90b2bf78`, likewise | 2.4M | all | 680 | 1.78, 0.41 | 0.8 |
| `7f02e7e2`, 24 GiB as for Jet; recounted, exact | 2.4M | all | 127, 130, 132 | 1.50 to 1.59, 0.34 to 0.36 | 0 |

The overloaded runs had steal, so a quiet host may give the peers somewhat more. At 780K, Jet's P99 fell under 250 ms only 25 to 30 s into a run.

**Five times Jet is missed; it is about three.** Five times is 3.9M events/s, or 2.05 µs per event with all eight cores fully busy, and Gangway takes 1.9 to 2.0. The last commit was not tried above 2.4M; it differs from the traced runs in both the spilling and the heap. At 2.8M, the data loops of `ebd6f2d8` and the log's loop were 80% busy.
In all three traces, 77 to 80% of the tail's excess was in [deduplication](../decisions/worker-cpu.md#the-stalls-of-deduplication). The earlier figure of 1.5M had used four loops, on eight cores.
