# Restarts, restores and drains on one host

All runs on 32 cores were exact and excluded no node, but each is a **single run**, without full state. The new build has the new id and window state, but not the log's new flush schedule.
[restart-critical-path](../decisions/restart-critical-path.md) has later runs. The first faults are in [saturation-and-failure](../decisions/saturation-and-failure.md#measurements).

```sh
benchmarks/run --workers 50 --rate 667000 --ramp 12 --warm-up 20 --seconds 72 --drain 3 \
  --fault kill:worker-1@28 --fault pause:worker-2@33+3 --fault pause:all-workers@39+15
benchmarks/run --workers 50 --rate 667000 --ramp 12 --warm-up 20 --seconds 85 --drain 3 --fault kill:all-workers@55+0
```

| | 0.5.0, 50 workers | new, 50 workers | new, 150 workers at 700K/s, C1 | target |
|---|---|---|---|---|
| stall after a kill, ms | 1,341 | 1,589 | 1,473 | 500 |
| stall after a pause, ms | 1,615 | 1,589 | 1,537 | 1,000 |
| a backlog of 15 s | not drained after 21 s | 17 s | within about 12 s; P99 then 335 to 504 ms | 10 s |
| all killed with about 30M ids: rows after their registration | 9.5 s | 10.7 s | | 5 s |
| its restore of the ids | 4.6 s | 2.7 s | | |
| its restarts | 2 | 1 | | 1 |

A burst from 300K to 1.5M events/s on 8 workers had a P99 of 190 ms, and 216 ms in its worst second.

## Where a restore's time goes

Three new workers restored 10.8M ids and about 7M card entries on five shared cores. CPU seconds, summed, until 5 s after their registration:

| compilers | data loops | JVM start and control | log's loop and sockets | log's `pread` threads |
|---|---|---|---|---|
| 10.3 | 5.9 | 3.1 | 1.0 | 0.5 |

In the data loops, windows took 1.8 s, reading and storing the batches 1.8 s and the id index 0.7 s.

**Wrong guess:** that the log's `pread` for each batch limits a restore. It is 2% of the CPU, so neither mapped files nor larger batches were built. A changelog outside the page cache was not measured.

The compilers are the limit on a shared host: 50 new workers need several hundred core-seconds of C2. On five cores, 10 workers with C2 stalled for 19.6 s after all were killed, and 11 with C1 for 13.5 s (one run each, on a busy host).
Workers on hosts of their own compile in parallel, which was not measured.

## Where a warm restart's time goes

With 18 workers and C1, a member used about 30 ms of CPU in its first restart and 10 ms in its third. The profile is flat: undo, cutting the replayed rows, decoding the deployment and parsing the schema are 1 to 3 ms each.
The first restart also loaded 20 classes for corrections and cut rows, which the warm-up now covers; that gain was not measured by itself. On one host all members pay this at the same time.

## A failover with 500 workers

One run on 32 cores, with no recount: the stall was 641 ms, and the job did not restart. The P99 was 593 ms.

```sh
benchmarks/run --workers 500 --parallelism 400 --rate 20000 --warm-up 20 --seconds 35 --recount none --data-parent /dev/shm --fault kill:coordinator-leader@25
```

## Long state

`benchmarks/long-state --log-nodes 1` with 5M cards on six shared cores, one run each, with a profiler and no recount. From the kill of all workers to their rows:

| history | of which the processes start | restart |
|---|---|---|
| 21M events, 640 MiB workers | 2.5 s | 6.4 s |
| 57M events, 1 GiB workers | 3.2 s | 8.3 s |

In the smaller run, C2 took 4.1 s of CPU time and the data loops 3.8 s. Of that, counting the entries after the snapshots took 1.2 s, and loading the snapshots 0.3 s.

## A false exclusion

A restart's first commit may record only row positions. It ended the stall detector's allowance for cold code, and a worker that was still compiling "blocked the job" after 3.4 s. The allowance now lasts until the watermark advances.
The phase `first commit` still ends at such a commit, so it can be much shorter than the rows' stall.
