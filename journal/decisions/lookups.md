# Lookups from the window state

Status: implemented. [The manual](../../docs/lookups.md) has the interface, and [architecture](../../docs/architecture.md#lookups) the steps.

## Problem

A fraud scorer has 10 to 50 ms, and needs one card's current counts. The rows cannot give them: `on_event` writes nothing when a count falls, `having` drops rows, and a
retried event has no row. Copying the rows into Redis adds a store that is neither exact nor exactly-once.

The window state has the exact counts of every key at one window end, one hash probe away. They are a function of synced input, so no commit is needed before an answer.

## Where a request runs

| option | why not, or why |
|---|---|
| clients connect to a data loop | parsing, TLS and a flood would take the loop's time, and could not be bounded before they cost it |
| a lookup thread reads the state under a lock | saves the data loop's wake-up, but every state class would need a concurrency contract, and the simulation could not run it |
| **a lookup thread forwards to the owner's data loop** | four wake-ups for a lookup. The loop sees only binary batches, and returns raw numbers; the lookup thread writes the JSON |

Forwarded lookups share the shuffle port, so no node file, firewall rule or port range changes. The Redis protocol and HTTP share one client port for the same reason.

A worker gets routes only after its first client, since they would otherwise lengthen every restart. The unused thread had one wake-up a second, because Netty wakes a thread that has no timer. With one distant
timer it has none (0 context switches in 5 s).

Netty's Redis decoder [refuses a bare line feed](../bugs/lookups/bug-G85-inline-line-feed.md), its aggregators buffer 512 MiB for an argument, and its encoder lacks RESP3, which Lettuce asks for by default. So the codec is ours.
`MULTI` exists because redis-py wraps every pipeline in it by default.

## A window end must not decrease

A restart undoes the state by 100 ms or more, and the other copy of a job may be behind.

| option | result |
|---|---|
| each connection remembers a minimum for each key group | a busy connection then waits for the whole restart, on every key. Surviving state would not answer |
| undo only when the replay has reached the old window end | moves the undo onto the restart's critical path, and does not cover a change of copy |
| **the server keeps each key's last answer** in a direct-mapped table | an older answer is replaced by the kept one, which is still exact. Only a key that a collision has evicted within the undone interval waits |

The check runs when an answer is delivered, not when it arrives: a pipelined request that waits can be overtaken by a later one for the same key.

## State that looks ready

`getEmittedThrough` is no version of the state, since a restore sets it first. An answer needs a window end that has reached it.

That was not enough. A restore read only the history that later rows need: `position - size`. With a slide of an hour, the last ended window begins up to an hour earlier, so a restored key group would have
answered with partial counts, or not at all for an hour. Restores and pins now start at that window. For a tumbling window this doubles the changelog that a restore reads, in the worst case. The changelogs
of 0.5.0 lack that part, so an upgraded job answers from its first window end after the upgrade.

## An update must not contradict an answer

A switch happens at the highest committed or written position. The state can be further, with no row that shows it: a restamped copy that the old `retention` drops writes nothing. If its worker dies and
`retention` is then shortened, the copy counts after all.

| option | result |
|---|---|
| members report their highest answer at the fence | a dead worker reports nothing |
| answer only for committed window ends | the state is never at one; it would need a second set of counts, and add a commit to every wait |
| switch 5 s of watermark after the last commit | never ends while the watermark stands, as after an increase of `max_out_of_orderness` that the update is meant to undo |
| **answer at most 5 s beyond a commit, and keep the former `retention` that far** | the switch does not wait. The end is also capped by the log's clock, so a healthy job's setting changes within 250 ms as before |

The first version did that in every cluster. `UpdatedSettingsTest` showed the cost: a failed job's longer retention began 5 s later, and an event expired that 0.5.0 counts. So the coordinators now commit that
lookups are in use before they send the first routes, and other clusters behave as before.

That covers a dead worker, but not a live one that is cut off. The next version delayed the settings only after a recorded failure, and 1 of 1,600 seeds showed wrong answers: the switch had completed before the coordinator
noticed the cut, and the old attempt read on with the former settings. So a switch of the source's or deduplication's settings now waits until the old attempt's workers have prepared the next one, or for 5 s after a failure. A member
answers nothing that it has reached over 5 s after the coordinator's last request. In the first design I had judged this case too rare to matter.

The price is that lookups stop after 5 s without a coordinator. After a long hold the watermark jumps by more than 5 s, so such a lookup waits up to 2 s for the commit.

A schema was the last such setting: a record with a new field that was sent before the command had returned was `malformed` for an answer, and counted afterwards. With a registry, a changed default did the same.
A later watermark would not do as its end, since a held watermark may not pass it for long after the command has returned. So the former schema ends at an append time, 6 s after the command, which waits for it (`SchemaDelays`).
A raw reader of a unique topic needs no delay, since its writer has one. And an attempt that is not running at the cluster's first lookup gets no route: its update did not know of answers.

## Floods

A data loop gives queries a quarter of its time, by a cost model, since a timer around the work would miss the system calls. A router has four frames in flight for each loop, so a loop that defers them stops the router,
whose next frames are larger and cheaper. A connection is not read above 512 pending keys, and the server refuses above 32,768. It does not stop reading when a client reads no replies: Jedis and redis-py write a whole pipeline first.

That bounded CPU and memory, but a flood still raised the rows' P99 from 143 to 589 ms, with idle cores. The cause was the collector: a worker's young generation is 8 MiB, and each collection copied thousands of pending requests
while the data loops stood. So input now stays undecoded while 256 recent keys are unanswered (`InputGate`). With one worker on three busy cores, a flood's pauses fell from 7 to 13 ms to 4.4 ms, and its throughput rose from 66,000 to
148,000 keys/s. The gate exposed that Netty closes a half-closed connection when reading resumes, so the gate drops that call.

## Measurements

`benchmarks/lookups` on 32 virtual cores of an AMD EPYC: 8 workers, 500K events/s, 100,000 lookups/s on 64 connections, phases of 6 s, three runs. Valkey 9.1 ran as 8 servers on the same cores. No lookup failed.

| | P50, ms | P99, ms | P99.9, ms | rows' P99, ms | cores |
|---|---|---|---|---|---|
| no lookups | | | | 129, 126, 125 | data loops 1.5 |
| Gangway | 0.32, 0.35, 0.32 | 8.1, 8.7, 9.0 | 13.5, 14.6, 14.1 | 123, 131, 128 | data loops 3.9, lookup threads 5.0 |
| Valkey | 0.10, 0.09, 0.09 | 2.6, 2.4, 2.5 | 5.4, 5.3, 5.1 | 122, 122, 128 | 2.5 |
| flood, 1.6 to 1.7M keys/s | | | | 146, 149, 140 | data loops 3.7, lookup threads 4.7 |
| Gangway, the first 12 s of lookups | 0.5 to 1.0 | 82 to 112 | 165 to 303 | 153 to 156 | |

That first build missed the target of 2 ms, or three times Valkey's P99: the ratio was 3.1 to 3.7. For P99.9 it was 2.5 to 2.8. These runs had no recount; a smaller one compared all of its 50,000 answers.

The roofline is three thread wake-ups on the servers to Valkey's one, and the medians have that ratio. The kernel has 70% of the lookup thread's time, and over half of that is context switches and wake-ups.

An earlier series ran on a host whose virtual cores waited for up to 9 cores' worth of time. Gangway's P99 was 24, 79 and 121 ms there, and Valkey's 7, 16 and 277 ms. Without the quanta of 100 µs it was 67, 97 and 177 ms in the alternating
runs, but each of those had more waiting, so their gain by itself is not established.

Produce, then read, at 20K events/s without `event_time`, 320 times a second on 3 workers: P50 17 ms, and P99 75, 40 and 68 ms against a target of 30. The rows' own P99 was 38 to 61 ms in those phases, and 26 ms before them.
The cause is not known; the topics' retention of 10 s began to delete at that time. Two runs without it, on three busy cores, gave 35 and 40 ms. Every answer included its event once.

### The tail

After the changes of the next two sections, on 32 cores without steal, with phases of 8 s. Each row is one run, without a recount. The client warms up against Valkey first.

| workers' collector | P50, ms | P99 | P99.9 | Valkey's P99 and P99.9 | P99 of the first 12 s | rows' P99 without and with lookups |
|---|---|---|---|---|---|---|
| the default | 0.32 | 4.9 | 8.7 | 3.0, 5.7 | 21 | 116, 116 |
| G1 with a young generation of 3.5 GB | 0.29 | 4.2 | 7.6 | 3.1, 5.6 | 25 | 114, 115 |
| Shenandoah | 0.27 | 4.1 | 7.9 | 2.8, 5.8 | 38 | 114, 113 |

**Wrong guess:** collections were the tail. They are now 0.7 ms of it, so the collector stays. A connection's replies are in order, so one slow loop delays the later lookups of every connection that has asked it.
Produce, then read had a P50 of 9.2 ms and a P99 of 15.0 ms there, with the data in memory.

Three further runs at `033cd0bc` were recounted. All rows and the 800,000 compared answers of each were exact.

| | P50, ms | P99 | P99.9 | rows' P99 |
|---|---|---|---|---|
| no lookups | | | | 116, 114, 113 |
| Gangway | 0.28, 0.25, 0.25 | 4.7, 4.3, 4.4 | 9.4, 7.5, 7.9 | 115, 114, 114 |
| Valkey | 0.09, 0.09, 0.09 | 2.8, 2.8, 2.6 | | |
| Gangway, the first 12 s | | 22, 13, 21 | | |
| flood, 2.1 to 2.3M keys/s | | | | 120, 118, 118 |

So P99 is 1.6 to 1.7 times Valkey's, and still misses 2 ms. What stands in the way is the host's scheduler: Valkey, with one wake-up and no collector, misses it too. The clients spin on the same cores at a higher priority, which may be
the cause; a run with `--engine-cores` and `--tool-cores` would show that, and was not made. The earlier series was not run alternately with these, so the fall from 8 to 9 ms is not attributed to single changes.

### Pauses

One worker ran the main job at 62,500 events/s, its share in the runs above, beside 1,000 lookups/s on one connection. Each lookup was compared with the worker's safepoint log, in three phases of 15 s:

| share of the time in pauses | median and longest pause, ms | P99, ms | P99 without the lookups that met a pause | of the slowest 150, met a pause |
|---|---|---|---|---|
| 1.1% | 3.4, 7.2 | 17.2 | 12.3 | 86 |
| 1.3% | 3.1, 14.3 | 11.5 | 9.0 | 93 |
| 0.7% | 3.3, 6.5 | 7.1 | 6.4 | 44 |

So one worker pauses for about 1% of the time with hardly any lookups, and a lookup passes two. That alone puts the P99 at about a pause's length, whatever a lookup allocates. The rest of the tail is not attributed: all
processes shared two cores that were 97% busy.

The table of recent answers made each pause longer. It stored two arrays for each answer, and each reference dirtied a card. With 10,000 lookups/s on one worker, the median collection scanned 1,631 cards in 1.9 ms,
against 440 in 0.65 ms before the lookups. With the entries in one array it scans 525 in 0.8 ms. A lookup still allocates 1.4 KB on the lookup thread and 0.3 KB on the data loop, in about 35 objects, of which Netty's decoder has a fifth.

A reply also waited in the task queue, behind any quantum that the same poll had scheduled. Lookup frames are now written at once; that gain was not measured by itself.

### Warm-up

The commit "Add lookups to the worker's warm-up" ran a private router and responders in the warm-up, without the Redis handlers, and the next commit removed it. `redis-benchmark` with 4 connections measured a new
worker's first 3,000 lookups, twice for each build, on two busy cores. Their P99 was 6.6 and 6.1 ms with it, and 7.5 and 5.1 without; the slowest took 37 and 23 ms, and 32 and 23. Both builds then doubled their rate.
So the router and the responder are not the cold code that matters. The 82 to 112 ms above also include a Java client's own first seconds.

That measure hid the cost: a closed loop waits for cold code, while an open loop builds a backlog. The warm-up now sends 3,000 commands through the Redis handlers, the router and the responders. A new worker's first 501 lookups then took
101 ms of the lookup thread instead of 201, and 28 ms of the data loop instead of 57 (one run each). From there on both are equal, and C2 needs another 2 s.

## Checks

Every simulation seed looks up keys at all workers, also at those that are cut off, and the recount compares each answer. `LookupTest` has a test for each trap above. Each failed with its mechanism disabled: the
history of the last window, the former retention, the wait for a worker that is cut off, the kept answers, and the wait for a commit. The first test of a restart passed without the kept answers, because commits had caught up with the stalled state before the undo.
