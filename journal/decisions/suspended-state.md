# The state of a suspended job, and the restore

## Problem

At 2M events/s on 150 workers with 600M ids, the first row came 11 and 13 s after a resume, in two runs. The target is 3 s. In the second, the workers had prepared after 0.27 s, and the last had restored its ids after 12.5 s.
A suspension deleted the job's placement, so every worker dropped its state, although it still ran and had the memory.

## Decision

The workers keep the state, as they do for a job that waits for slots. A resume is then an ordinary restart, whose checks already cover updates: a replica is reused only with its changelog and `historyStart`, and is undone to the commit.

| question | answer | reason |
|---|---|---|
| what keeps the placement | `BeginAttempt.keepsState`, set only for an operator's suspension | a loss or a rollback also passes through `SUSPENDED`, in order to discard the state |
| an uneven placement | stays, if all of its workers and slots remain | balancing at the resume would restore the moved key groups while all rows wait |
| lookups | none, as before | the answers would be arbitrarily old |
| eviction | all of the job's state on a loop, above half of the limit, if the loop has another job | standby copies are admitted only up to 70%, and would otherwise give way to a job that does not run |

Taking the state out of the loop's memory account would have hidden it from all budgets. But a large window end may use the heap's reserve, so that could end in an `OutOfMemoryError`.

`SuspendedStateTest` counts the bytes that the workers receive during a resume.

## Measurements

Three alternating runs on 10 cores of an otherwise idle host that also ran [the overlap's benchmark](overlap.md#measurements). Each worker had about 4M ids, and five times the window entries that it has at full size. All were exact.

```sh
benchmarks/run --workers 3 --rate 270000 --partitions 24 --max-parallelism 12 --seconds 60 --warm-up 20 --ramp 3 --log-nodes 1 --coordinators 1 \
  --data-parent /dev/shm --cluster-options='--worker-heap 3g --data-loops 1' --fault suspend:job@47+5
```

| ms | stall of the unique rows, with the 5 s between the commands | of the card rows | ids restored, after the plan | caught up, after the plan |
|---|---|---|---|---|
| state dropped (`65234df5`) | 6,163, 5,929, 5,842 | 7,900, 7,020, 6,775 | 1,116, 771, 743 | 4,659, 2,659, 2,336 |
| state kept | 5,003, 5,166, 4,981 | 4,998, 5,166, 4,972 | none read | 1,392, 1,686, 1,161 |

One run at full size, with other changes too, had its first row after 3 s. Three starved hosts had been evicted just before the suspension, so the resume moved key groups, and restored for 2.1 s.

## What limits a restore

It still counts when the workers have restarted. The limit is to read 20 bytes for each id: 12 GB from 18 log hosts that send a median of 280 MB/s, so 2.4 s.

In the resume above, half of the members had restored after 3.4 s, 90% after 8 s and the last after 12.5 s. The log read almost everything from the page cache. Log loops and workers were mostly idle after the first 7 s, but:

- one log host lost 3.5 of its 6 cores to steal, and sent about 55 MB/s of changelog throughout. Its shard's 667 MB take 12 s at that rate;
- three worker hosts received 1.3 to 2.2 of their 8 cores, for ten workers each.

On a shared host, three workers with 4M ids each in 16 key groups restored from one log node, without load. These are CPU seconds of one worker from the plan to the first commit, and of the log node for all 240 MB, in two or three runs each.

| workers | data loop | compilers | collector | log loop | log's read threads | prepare and restore, s |
|---|---|---|---|---|---|---|
| running, with compiled code | 0.42 | 0.1 to 0.2 | 0.14 | 0.44 | 0.2 | under 2.1, with the start of the command |
| just started, over 2 cores each | 1.6 to 1.8, with their start | 3.3, with their start | 0.24 | 1.0 to 1.5 | 0.3 to 0.4 | 2.1, 2.3; 3.8 without the page cache |
| just started, 2 cores for all three | 1.8, 2.1 | 2.2, 2.9 | 0.18 | 0.9, 1.6 | 0.4 | 6.1, 8.2 |

So a new JVM needs about 4 s of CPU time for what a running one does in 0.6 s. A third of its data loop's samples were in the interpreter, and no method of the restore had over 5%.
Ten such workers on 8 cores need 5 s.

| tried, on those 2 cores | prepare and restore, s |
|---|---|
| no warm-up | 7.0 |
| only the C1 compiler | 5.6, and 1.5 instead of 0.9 for the first commit |

Neither is beyond the spread of the unchanged runs, so **the restore is unchanged**. The class data archive already has 92% of the classes.

**Wrong guesses:** that the restore's own loops or the scattered reads of 3 KB were the bottleneck.

**Not built:** reading a changelog from the followers too. It would remove the slow log host's tail, but not that of the starved worker hosts or the new JVMs, and a follower cannot tell that a changelog is complete.
