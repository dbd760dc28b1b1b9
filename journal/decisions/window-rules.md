# Rules on a plan of stages

## Problem

A window stage could only count by one top-level field, so no ordinary velocity rule could be written. The topology was also wired four times (worker, `job run`,
benchmarks, property tests), and each would have needed every new feature.

## The plan

`JobPlan` is now the only class that connects stages. The executors know two kinds of state, direct and deferred, and no kind of stage. The pending records of a key group moved
from its state to the attempt, since all three stages buffered them in the same way.

The operator benchmark ran old and new code at the same time on a busy host, in ns per event:

| | pairs of old and new |
|---|---|
| the plan alone | 1,404 and 1,382; 1,185 and 1,193 |
| with the rules, main job | 1,124 and 992; 1,273 and 1,279; 1,172 and 1,325 |

No difference shows above the noise of about 13%. The host has no instruction counters.

## Conditions

`status == 'declined' && amount > 500` took this thread CPU time on the same host, where the whole plain job takes about 1,200 ns per event:

| library | first use | per evaluation |
|---|---|---|
| CEL 0.15.0, planner runtime | 790 ms | 660 to 840 ns |
| JEXL 3.7.1 | 190 ms | 480 to 540 ns |

Two filters and a `having` would have doubled the job's cost with either. So JSqlParser parses SQL (205 ms at first use, only where a job file is read), and the job stores a tree
of twelve node kinds, which each worker compiles to closures over reusable values. A stored tree also keeps a job's meaning when the parser changes.

Jackson could not read that recursive record in the array shape of the cluster's messages. The simulation found it: every worker closed its connection.

## Aggregates

`SlidingWindow` already added and removed each entry once per size, forwards and backwards, late or not. Whatever has an inverse follows those calls and gets undo and restore with them:

- A sum has 128 bits, so there is no overflow to report. Combined sums have 64, and the combiner starts a new entry instead of overflowing one.
- A distinct count keeps a count for each pair of key and value, in a second key index.

A maximum has no inverse. A multiset would need memory for every event, so a key has one monotonic queue for all sizes, searched by bisection: a falling series such as
`min(event_time)` of a hot key makes it long. An undo rebuilds the queues of the changed keys from the window's log.

| minimum and maximum in both stages, single runs beside a plain count of about 1,200 | ns per event |
|---|---|
| every queue in a slab of its own | 3,228 |
| up to three elements in the key's record, and prefetching | 2,351 |

Prefetching the pairs before they expire took distinct counts from 3,002 to 2,417 in the same runs. A profile of what remains is flat and mostly cache misses.
[Performance](../../docs/performance.md#window-rules) has the current figures.

## Unusable values

Skipping the whole event would let one odd amount hide it from the count. So only the aggregate ignores the value, and an `invalid_value` row reports it.

Recounting those rows exposed a gap in the verifier: of two equal copies, it cannot always tell which one was on time, and so which offset the row must name. It now accepts either.

## Below twice the plain count

Distinct counts in both stages, and a minimum with a maximum, cost 2.1 times the plain count. Each build ran `BenchmarkMember` in a class loader of its own, and all took turns of
200 ms of event time on one core. Without that pinning, two equal builds differed by 22%; with it, by 2%. The host's speed still changed the ratios by up to 0.15 between rows.

| change | before | after |
|---|---|---|
| `MIN+MAX`: results are longs instead of `FieldValue`s, a short Avro row is written in one piece, and records are prefetched when they are added | 1.89 | 1.73 |
| `DISTINCT`: the same, and keys are compared without `Arrays.equals` | 2.15 | 2.03 |
| Not kept: two elements in the key's record instead of three | 1.73 | 1.82 |
| Not kept: prefetching 8 slots of the pairs' index instead of 4 | 2.14 | 2.09 |
| Committed, then replaced: half the load in that index, for 13 bytes more per event, and fewer branches | 2.15 | 1.99 |
| A log of occurrences instead of a record for each pair | 2.00 | 1.93 |
| Prefetching those occurrences | 1.87 | 1.81 |

The prefetch at the lookup was wasted for a slide of 100 ms: the entry is added up to four barriers later. Moving it took the merchant stage from 711 to 534 ns, with the new rows.

A distinct count needs only each pair's latest event time. So an occurrence supersedes the previous one when it is added, and an expiry subtracts 1 unless it was superseded. That removes the allocation, the reference count
and the slot removal of each pair, and the index is that of the ids. We expected a ratio of 1.5. The probe of a large index and the repeated pairs of hot keys still miss the cache, and a sum alone costs 1.3.
The card stage takes 75 bytes per event instead of 82. The cost: a pair that repeats now takes about 35 bytes for each occurrence with a new time, where it took none.

The plain count did not gain: 0.98 and 1.01 of the former build. A lower load or longer prefetches in its key index changed nothing (1.01), so its misses are those of the records.
