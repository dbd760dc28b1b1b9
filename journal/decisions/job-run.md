# `job run` on all cores, in bounded memory

## Problem

10M rows took 100 s and 8 to 9 GiB on one core. The command buffered the whole file for a single barrier, gave each row a record batch and a partition reader of its own,
and converted it through a Jackson tree and an Avro `GenericRecord` in each direction. DuckDB took 9 to 10 s on four cores.

## Design

The output is grouped by topic, so the plan runs one stage after another, and an external sort by key group and effective time replaces the shuffle. A key group then has only the
state that it would have in a cluster, and chooses its own barriers. The stages are the worker's; they read a `StageInput`, of which sorted records are a second kind.

| decision | reason |
|---|---|
| Key groups, not ranges of time | A range needs the preceding window and, with restamped copies, an unbounded chain of ids. A file of 10 s would have one range |
| 32 key groups on every host, or one for an input below 4 MiB | Rows with equal times are ordered by key group, so the output depends on neither cores nor heap |
| One key group runs first, and measures the memory of the rest | An estimate would need the size of every aggregate. The run also gives the compiler time |
| Rows are merged as they are produced if all key groups fit; otherwise they are spilled | Spilling always would write 3.2 GB more for 10M rows |
| Temporary files are unlinked when they are opened | Nothing remains after `kill -9` |
| Direct converters between JSON and Avro, which decline what is unusual | The tree converter still handles those fields and words every error. A test compares both |
| A tokenizer for CSV | It works in place on chunks, and must also find row boundaries without parsing. A test compares it with Commons CSV. Splitting a row of five cells into bytes took 77 to 121 ns of thread CPU time, against 174 to 324 with FastCSV 4.1, 217 to 356 with univocity 2.9 and 406 to 766 with Commons CSV 1.14 (four alternating rounds in one JVM, on a busy host). No library finds the boundaries, which is a third of the class |
| CSV key cells are logged, and sorted only if a column has two notations | The map of spellings grew with the keys |

## What we measured

The host had a load average of 60 to 120 on 32 vCPUs, and the same run took from 29 to 51 s of CPU time. So the figures below come from profiles, or from runs at the same time.
[Performance](../../docs/performance.md) has the comparison with DuckDB.

| change | effect |
|---|---|
| First version: 31 runnable threads | 58 s of CPU time for 3M rows. The compiler threads starved, and the workers seem to have contended for the profile counters of C1's code |
| As many runnable key groups as cores, and a collection between stages | 63 s for 10M rows, and 1.05 GB instead of 2.0 |
| Rows with one time share a merge step, and writing has its own thread | the merge went from about 2.5 s to 1.2 s, and is no longer in series with the writes |
| `UseCondCardMark` | 50 s instead of 59; most of the difference was in C1's code, so it may be noise |
| `LoopUnrollLimit=0` (with `LoopOptsCount=5`, which was not kept), and then `InlineSmallCode=1000` | C2: 6.5, 5.7 and 4.2 s |
| `InitialRAMPercentage=0.3` | 750 MB instead of 1.09 GB, at about the same CPU time |
| 16 buffers for each key group instead of 4 | no effect by itself: still 2 or 3 runnable threads |
| An unfair semaphore: a key group keeps its core until its queue is full | 5 or more runnable threads; with the buffers, 13 s instead of 20, while DuckDB went from 13 to 11 |
| Not kept: a fixed young generation of 1 GiB | the first stage allocates 1.4 GB, and one collection took 1 s |
| Not kept: `-TieredCompilation` | 14.0 s of wall time instead of 11.7 |
| Not kept: `PerMethodTrapLimit=0` | C2 took 4.9 s instead of 5.2, and the workers more |

The goal of beating DuckDB is missed for plain counts: 6.2 s against 4.4 on a quiet host, where our SQL is twice as fast as the first comparison's. We use 20 s of CPU time against 15, and
3.3 of the four cores. The start of the JVM and the first key group of each stage run alone. The profile is now flat: no method has 5%. A third of the CPU time is the compiler, page faults and the start of the JVM.

Wrong guesses: we blamed a run at one core of four on the design, but other processes with a higher priority were pinned to those cores. And the cache of recent minutes in
`TimeParser` would have missed on nearly every row of a shuffled month; it now caches days.
