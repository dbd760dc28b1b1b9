# A60, A63, A65 and A68: tests that avoided a case, or were skipped

**Found by** a review of the commits that changed tests. Restoring the cases of A63, A65 and A68 showed no bug of the engine. A60 shows one, and stays open.

| id | cause | fix | result |
|---|---|---|---|
| A63 | An update that raised the parallelism was rightly refused while a worker was down, and the rule check took that for an error. Its slots were doubled | 14 slots again. Only an update that adds slots may be refused, and it must succeed when repeated | seed 21 passes with 14 slots. Whether it meets the refusal depends on timing |
| A65 | The final lookup went to a process that had ended, and the simulated client did not repeat it | about half of the seeds restart one worker or all while lookups wait. The strict check follows | seeds 1 to 300 pass |
| A65 | A deposed coordinator answered a request for a refusal | it is asked too, and must give the same refusal or a retriable error | all users of `readRefusal` pass |
| A65 | `MemoryLimitTest` lowered its retention, since its ids had begun to spill | none: it now exceeds the limit with window keys, and `RandomSpillTest` requires that ids spill | |
| A68 | Tests assumed their clients, and `.ci/run` tolerated a missing `micromamba` | `ClientPrograms` fails instead of skipping in `.ci/run` | an installation into empty caches took 91 s |

**A60** (`promise-check --seed 2 rolling-upgrade`) failed three times on four CPUs, twice with `--busy-host`; the tool asks for six. Each time the job had not caught up 60 s after the first kill of the whole cluster.
The eleven JVMs used about 360 of 400%, nearly half of it in JIT compilers, and the lag was falling by 1.4 s each second. Release 0.6.0 was as saturated, and caught up about 15 s sooner in its one run, just within the limit.
In the first two runs `FastLeaderPlanner` also moved the input shard among the starved log nodes every 6 to 18 s.

On ten CPUs, at `c52ceb45`, it passed that kill, the rolling restart and the finalization, and failed 60 s after a pause of two log nodes that followed its third update. So **it has still never reached its recount**; its 236,823 checks of lookups had no violation.
The changed stage was reading all retained input, about 590,000 events. That was slow, not hung: it advanced at 3.5 times real time, and would have reached the job after about 130 s. The job itself ran at 0.55 times real time meanwhile, and was 35 s behind at the end.
The cause is the limit on uncommitted input with 10 MiB data loops, which two fixes since 0.6.0 have lowered; more CPUs would not help. [where-read-back](../job-updates/bug-where-read-back.md#with-small-data-loops-the-whole-job-falls-behind) has the figures.
Whether that limit also slowed the three runs on four CPUs was not examined.

## Mutations

Three of the eleven patches no longer applied or compiled. Ten were added. These five survived the cluster's seeds, and are not kept:

| mutation | seeds | remark |
|---|---|---|
| a detour's frame is accepted after a gap | 60, and about 25 with a stall of each pair of workers every 150 ms | all 6 seeds of `DetourTest` detect it. The added stalls gained nothing, and were removed |
| a short history does not spill | 80 | below 256 KiB per loop a seed may fail for memory, and above it no state needed to spill. Seed 3 of `RandomSpillTest` detects it |
| `FetchPipeline` does not check a response for a gap | 36 | a source reads every response to its end, so probably no gap arises. `FetchPipelineTest` has that case |
| `ColdWindow` accepts a read whose position has changed | 40 with spilling | not traced |
| `ColdWindow.canUndo` ignores released entries | 40 with spilling | not traced |

## Detours on sockets

`SocketDetourTest` fails without detours, with a missing release and with a missing retain. It passed 80 runs in a row at idle priority on a saturated host.
Its first version failed 67 of 100 runs: a loop's receive buffer is released only after `NettyRuntime.close` has returned. With I/O threads, which no data loop has, 18 KiB were still pinned at that point; that was not traced.
