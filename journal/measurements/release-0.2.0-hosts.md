# Measurements up to release 0.2.0: several hosts

"Current" means release 0.2.0, whose rows waited for a global commit. [Performance](../../docs/performance.md) has today's figures.

- 150 workers hold 2M events/s with all 600M ids. No recount found a wrong row or a lost record.
- **The latency requirement, a P99 under 250 ms, was met in one of four runs.** P99 follows the hosts' steal and network delay: 245, 301 and 648 ms on earlier commits, and over 840 ms on the current
  code. The goals, a P99 of 125 ms and a P99.9 of 250 ms, are missed.
- A killed worker stalls the job for 0.6 to 0.8 s. After every fault, a cold restart included, the backlog drained within 43 s.

## Hardware and method

The hosts are AMD EPYC VMs with 4 GiB per core and OpenJDK 17, on shared servers. User-space tunnels link them and use their cores. A round trip
takes 3 ms at the median, 9 ms at P90 and about 20 ms at P99. Speed varies between hosts and minutes: some lost up to 4 of their 8 cores to steal, and hosts
with much steal were replaced between runs. TCP uses CUBIC, with no slow start after idle, and TLS is off.

| cluster | workers | log nodes | coordinators | load |
|---|---|---|---|---|
| large | 150, ten per 8-core host; 4 slots and 1.5 GiB each | 18 hosts of 8 cores, 17 GiB of disk each | 3 hosts of 4 cores | 2M events/s, 150 partitions, 8 producers on 4 hosts |
| small | 8, two per 2-core host | 4 hosts of 2 cores, 6 GiB of disk each | 3 hosts of 2 cores | 100,000 events/s, 24 partitions, 4 producers |

The job is [examples/card-velocity.yaml](../../examples/card-velocity.yaml), with three synced replicas and its 5 minutes of deduplication. Topics keep
80 to 330 s, to fit the disks. Clocks are aligned every 10 s with the host that measures latency, to within about 1 ms.
Nodes start as in [deployment](../../docs/deployment.md), and the [tools](../../docs/verification.md) run on hosts of their own:

```sh
gangway load --bootstrap-servers $LOG --rate 2000000 --duration 1680s --producers 2 --processes 4 --process-index 0 --start-time $START --report load0.json
gangway verify job.yaml --bootstrap-servers $LOG --mode latency --latency-consumers 4 --warm-up 30s --stop-file ended --faults-file faults.txt
gangway verify job.yaml --bootstrap-servers $LOG --mode recount --share card-counts:0/4 --load-report load0.json ... --load-report load3.json
```

Nine or ten hosts share the recount: three for the unique rows, four or five for the cards and two for the merchants. Each reads the whole input and one output
topic during the run. `benchmarks/export-latency` writes the per-second series that are linked below.

## Latency at 2M events/s

Each run had about 400 s with no fault and no restart, of which the first 30 s are left out. Times are in ms.

### The current code

In the run of `9dcc498` ([series](figures/hosts-150-workers-current.csv)), five log hosts lost 1.3 to 2.2 cores to steal. They were drained for 65 s, which did not help. The run went on with [19 faults](#recovery-with-150-workers).
All ten recounts of its 1,800M events were exact, with 0.0005% late, and every acknowledged record was found.

| topic | P50 of the median second | P99 of the best, median and worst second | lower bound of the overall P99 |
|---|---|---|---|
| `unique-authorizations` | 315 | 222, 455, 1,777 | **844** |
| `card-counts` | 309 | 222, 448, 1,734 | **819** |
| `merchant-counts` | 309 | 220, 430, 1,697 | **821** |

The bound is computed from each second's median. In [alternated runs](../decisions/log-group-commit.md#job-shards) on the same hosts, the median second's P99 was 270 to 969 ms with the preceding engine and 309 to 1,827 ms with this one,
in the order of a network probe's delay. That neither shows nor excludes a difference between them.

### Earlier commits

| run | topic | P50 | P99 | P99.9 | max | P99 of the median second |
|---|---|---|---|---|---|---|
| `5d37a41` ([series](figures/hosts-150-workers-generator-lag.csv)) | `unique-authorizations` | 161 | **301** | 556 | 762 | 228 |
| | `card-counts` | 160 | **299** | 550 | 764 | |
| | `merchant-counts` | 163 | **294** | 512 | 653 | |
| | the same, from the event's time | 219 | 352 | 568 | 753 | |
| `87d274b`, little steal ([series](figures/hosts-150-workers-steady.csv)) | `unique-authorizations` | 159 | **245** | 337 | 520 | 208 |
| | `card-counts` | 158 | **243** | 335 | 516 | 207 |
| | `merchant-counts` | 161 | **242** | 339 | 502 | 205 |
| | the same, from the event's time | 215 | 311 | 396 | 602 | |
| `a5c92e0`, much steal ([series](figures/hosts-150-workers-steal.csv)) | `unique-authorizations` | 210 | **648** | 1,012 | 1,479 | 302 |
| | `card-counts` | 208 | **634** | 988 | 1,391 | 300 |
| | `merchant-counts` | 210 | **624** | 971 | 1,339 | 282 |
| | the same, from the event's time | 265 | 673 | 1,019 | 1,439 | |

In the run of `5d37a41`, one log host lost a core to steal and one worker host 0.4. Three of the four generators fell behind their schedule, by 100 to 121 ms at P99, which holds the watermark; how much of the tail that explains was not
traced. Its first 30 s had latencies of up to 4.9 s. It went on with five faults. Of its 1,170M events **0.018% were late**, above the limit of 0.01%, and every acknowledged record was found. Nine of the ten recounts were exact. The tenth,
for half of the merchants, ran out of memory during the last fault's backlog, with no violation until then.

The 800M events of `87d274b` were exact in all nine recounts, with 0.0005% late, and no host lost more than 0.5 cores. In the run of `a5c92e0`, three hosts lost 1.1 to 2.2 cores.

These steps are one reading of `job status` in the run of `5d37a41`, each for the slowest member:

| ms | watermark | fetch | first shuffle | deduplicate | second shuffle | windows | append | consensus |
|---|---|---|---|---|---|---|---|---|
| P50 | 78 | 4 | 7 | 0 | 4 | 0 | 21 | 5 |
| P99 | 119 | 17 | 55 | 1 | 11 | 1 | 67 | 9 |

The operators take about 1 ms; the rest is the 50 ms of `max_out_of_orderness` and waiting for the slowest path. A prototype that shows rows before their commit [gains 33 ms at P99](../decisions/publish-before-commit.md), and also misses the goal.
In the earlier runs, workers used 14 to 16 of their 120 cores, and log nodes 23 of 144.

### One worker per host

These figures are from the older commit `e0d96c6`. With each worker on its own 2-core host, 760M events were exact, with 0.0153% late and no restart. P50 was about
255 ms according to `job status`. A latency consumer failed, so the P99 of 510 ms is the median of 42 sampled seconds (380 to 2,205 ms) and omits a few partitions.
A program that only sent the two shuffles' messages on those hosts, every 25 ms, took 54 ms at P50 and 223 ms at P99.

## Recovery with 150 workers

The run of `a5c92e0` from second 410 on, with full state and standby copies ([series](figures/hosts-150-workers-faults.csv)). All attempts are listed.
A failed node returns after 6 s. From the row with spare slots on, there are 15 more workers.

Of its 3,360M events, 525 were late, and every acknowledged record was found. Eight of the nine recounts were exact. The ninth, for a quarter of the cards, was too slow: it had found no violation when retention
overtook it at about second 715.

Catch-up as [defined](../../docs/verification.md#measures), to a latency of 250 ms, never ended, because P99 between the faults was about 400 ms. The table gives the **drain time**
instead: from the fault to the first second after the peak whose P99 is below 1 s. A dash means that P99 stayed below 1 s. Without a fault, a typical second's stall is 0.1 to 0.2 s.

| fault | stall (s) | goal | drain time (s) | catch-up goal |
|---|---|---|---|---|
| worker killed, no spare slots; first the hot merchant's owner | 0.87, 0.60, 0.54 | 1 | -, -, - | 3 |
| worker killed, spare slots | 0.43, 0.48, 0.65 | 1 | -, -, - | 3 |
| worker paused | **2.02**, 1.89, 1.64 | 2 | 3, 2, 4 | 5 |
| all 11 workers of a host killed | 1.22, 1.59, 1.50 | 2 | 2, 2, 2 | 5 |
| a worker host partitioned | **2.40**, **2.07**, **2.58** | 2 | 4, 4, 4 | 5 |
| active coordinator killed | **1.13**, 0.59, **1.00** | 1 | 2, -, 2 | 3 |
| log leader killed | 0.66, 0.74, 1.14 | 1.5 | -, 1, 2 | 4 |
| log leader paused | **3.53** ¹, 1.18, 1.87 | 3 | 13 ¹, 3, 4 | 6 |
| growing back | **0.55**, **0.53**, **0.41** | 0.25 | -, -, - | 1 |
| `node drain` of a worker | **1.58**, **0.83**, **1.05** | 0.25 | 6, 6, 5 ² | 1 |
| all workers paused for 15 s | 18.6, 17.0, 17.1 | | 17, 16, 14 after they resume | 10 |
| the link between two worker hosts broken for 15 s (once) | 3.13 | | 7 | |
| all workers killed and started again | 20.0, 19.3, 19.4 | | 43, 34, 32 | |

¹ The pause itself stalled the job for 1.96 s. The longer stall came when the node resumed and at once replaced two excluded leaders. The coordinator now waits 5 s before it does that, which was tested only in simulation.
² From the start of the command, which took 2.5 to 4 s to preload and move the tasks.

Bold stalls miss their goal. No coordinator or log fault restarted the job, and each failed host caused one restart. In a cold restart, the processes took 4 s to
start and the ids 10 to 12 s to restore.

Most faults were repeated on the current code, with full state and no spare slots. On those hosts, stalls of up to 1.1 s also occurred without a fault, and catch-up to 250 ms again never ended.

| fault | stall (s) | drain time (s) |
|---|---|---|
| worker killed | 0.81, 0.65, 0.60 | 2, 4, - |
| worker paused | 1.21, 1.33, 1.28 | 4, 3, 3 |
| all 10 workers of a host killed (once) | 0.82 | 3 |
| a worker host partitioned | **2.16**, 1.31, **2.27** | 6, 6, 6 |
| active coordinator killed | **1.70**, **1.43**, **1.94** | 3, 7, 5 |
| log leader killed | 1.14, 0.51, 0.53 | 2, -, - |
| log leader paused | 1.32, 1.96, 1.99 | 3, 4, 13 |
| growing back: the longest stall in the 24 s after a killed worker's restart | **0.42**, **0.98**, **1.10** | |

A new coordinator was active 0.4 to 0.5 s after each kill; the rest of that stall was not traced. The drain rate of a large backlog is limited by the [appends through the slowest log hosts](../decisions/backlog.md).

## Standby copies on 16 workers

Commit `c79a22f`, with the large cluster's log and load: 2M events/s and 37M ids per worker ([series](figures/hosts-16-workers.csv)). The workers ran two per host, each with one data loop, 8 GiB and no
spare slots. After 505 s all were restarted with `-Dgangway.standbyCopies=false`, which stalled the job for 22.6 s. The 1,510M events were exact, with 0.0001% late.

| | standby copies (default) | restore from the changelog |
|---|---|---|
| stall after a worker's kill, in s | 1.20, 0.77, 0.91 | 5.00, 5.37, 3.62 |
| drain time, in s | 2, 2, none | 9, 8, 5 |
| state | 33.5 GiB | 22.3 GiB |
| worker CPU | 6.5 cores, or 3.2 µs per event | 6.4 cores |

Before the first fault, a typical second had a P50 of 156 ms and a P99 of 213 ms. A returned worker got its tasks back 24 to 30 s after its kill.

## Faults on the small cluster

Commit `9dcc498`, one run ([series](figures/hosts-small-faults.csv)). Its 20M events were exact, and every acknowledged record was found. **0.018% were late**, above the limit of 0.01%; when was not traced.
Power loss discards unsynced writes. A partition lasts 8 s.

| fault | stall (s) | catch-up (s) |
|---|---|---|
| a worker host partitioned | 1.4 | 6 |
| one way: a log host's sends | 1.1 | 10 |
| a worker host, a log host and a coordinator partitioned together | 3.2 | 22 |
| power loss: a log host | 1.0 | 2 |
| power loss of all log hosts, started again after 3 s | 7.5 | not before the next fault, after 24 |
| power loss of all hosts, started again after 5 s | 26.7 | not before the load ended, after 55; P99 was below 1 s after 32 |

These faults were measured only on older commits, whose runs were exact:

| fault | commit | stall (s) |
|---|---|---|
| a worker host, a log host and the active coordinator partitioned together. The current code is 1 s faster in simulation | `a5c92e0` | 5.5, 5.8 |
| one way: a worker host's sends; a log host's receives | `a5c92e0` | 1.2; 1.3 |
| the link between two worker hosts broken for 15 s | `a5c92e0` | 1.6 |
| power loss of the active coordinator | `a5c92e0` | 0.8 |
| broken link: two log hosts; a worker host and a log host | `e0d96c6` | 0.5; 3.0 |
| 5% packet loss on every host | `e0d96c6` | 1.2 |
| a log disk at 20 operations/s; a full log disk | `e0d96c6` | 0.8; 2.1 |
| clocks of a log host, a worker host and all coordinators 1 h ahead, then back | `e0d96c6` | 0.3 |
| a log host destroyed; while its replicas are rebuilt ([series](figures/hosts-small-replacement.csv)) | `d012841` | 2.4; 1.5 |
| a coordinator destroyed and replaced; it later led | `d012841` | 0.3 |

[journal/measurements/several-hosts.md](several-hosts.md) records what these runs found and what was tried.

## Sizing figures of earlier commits

Measured at commit `506e282` or before, when flushes were not yet grouped, and with 20 log hosts in the second column. The worker CPU, the state and the
coordinator's CPU at 100,000 events/s in [deployment](../../docs/deployment.md#sizing) are from the same runs.

| | 100,000 events/s | 2M events/s |
|---|---|---|
| disk writes per log node | 60 to 90 MB/s, mostly the overhead of small syncs through a loop device | 66 MB/s |
| network per log node | 13 MB/s in, 17 MB/s out | 45 MB/s in; 110 MB/s out, half of it to the recounts |
| active coordinator | 0.3 GB resident | |

Over half of the worker CPU at 2M events/s was messages between the 150 members. Tasks on 4-core hosts at 60% load waited for a core half of the time.
