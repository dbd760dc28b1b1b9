# Which producers hold the watermark

**Superseded** by [watermark-holds](watermark-holds.md) and [deleting-legacy-rules](deleting-legacy-rules.md).

These are the rules of release 0.2.0, which still apply to the input that it stored. [watermark-holds.md](watermark-holds.md) describes their successors. The comparison programs are in commit 1cf26f3.

## Problem

A watermark that only follows the log's clock makes a paused producer's backlog late. One that waits for every producer
waits 2 s each time a sticky partitioner moves on. Each millisecond that the slowest partition trails is a millisecond of
latency for the whole job, and the rule must be a pure function of one partition's batches and log events, or a replay
would classify records differently.

## Options

| rule | a producer holds the watermark |
|---|---|
| A | never |
| B | always, until `producer_timeout` |
| C | after 1 s of gaps up to 50 ms, until the first longer gap |
| D | as C, but until the first gap over 200 ms |
| E | as D, and the second must carry the leader's flag "has appended to every partition of the shard within 200 ms" |
| F | while it has credit. Regular, flagged appends earn credit; a gap costs credit only if the batch after it is fresh |

`ActiveProducerComparison` (test sources of `operators`) runs each on 60 s of modelled traffic, with one seed: Poisson
arrivals, 20 ms of disorder, 5 ms of linger, 1% old duplicates, three shards and no network delay. With a pause, one producer
stops every 5 s and then drains at three times its rate. These are not measurements of a cluster.

A cell is the P99 of how far the job's watermark trails the clock, in ms, then the share of late records if there are any.
50 is the floor. The program prints 59 cases; these are the telling ones.

| partitioner | events/s | partitions | producers | pause, ms | A | B | C | D | E | F |
|---|---|---|---|---|---|---|---|---|---|---|
| per record | 500000 | 150 | 4 | 0 | 50 | 79 | 79 | 79 | 79 | 79 |
| per record | 500000 | 150 | 4 | 100 | 50, 0.488% | 141 | 128, 0.337% | 141 | 141 | 141 |
| per record | 500000 | 150 | 4 | 1000 | 50, 7.236% | 1041 | 1029, 7.087% | 1029, 7.087% | 1029, 7.087% | 1041 |
| per record | 100000 | 150 | 4 | 1000 | 50, 7.244% | 1072 | 1067, 6.962% | 1067, 6.955% | 1067, 6.955% | 1072 |
| per record | 100 | 150 | 4 | 0 | 50 | 2050 | 50 | 50 | 50 | 50 |
| per record | 30000 | 150 | 4 | 0 | 50 | 288 | 169 | 265 | 265 | 187 |
| per record | 50000 | 150 | 4 | 0 | 50 | 201 | 183 | 201 | 201 | 192 |
| per record | 100000 | 150 | 4 | 0 | 50 | 133 | 132 | 133 | 133 | 133 |
| sticky, Java | 1000 | 4 | 4 | 0 | 50 | 2044 | 2044 | 2044 | 50 | 50 |
| sticky, Java | 1000 | 150 | 4 | 0 | 50 | 2047 | 2047 | 2047 | 50 | 50 |
| sticky, Java | 100000 | 2 | 1 | 0 | 50 | 80 | 80 | 80 | 80 | 80 |
| sticky, Java | 100000 | 2 | 4 | 0 | 50 | 171 | 129 | 169 | 169 | 137 |
| sticky, Java | 100000 | 3 | 4 | 0 | 50 | 289 | 50 | 155 | 155 | 56 |
| sticky, Java | 100000 | 4 | 1 | 0 | 50 | 126 | 110 | 126 | 126 | 115 |
| sticky, Java | 100000 | 8 | 1 | 0 | 50 | 238 | 50 | 50 | 50 | 50 |
| sticky, Java | 100000 | 16 | 1 | 0 | 50 | 488 | 50 | 50 | 50 | 50 |
| sticky, librdkafka | 1000 | 2 | 4 | 0 | 50 | 173 | 114 | 170 | 170 | 123 |
| sticky, librdkafka | 1000 | 16 | 4 | 0 | 50 | 1423 | 50 | 50 | 50 | 50 |
| sticky, librdkafka | 100000 | 3 | 4 | 0 | 50 | 211 | 77 | 183 | 183 | 87 |
| sticky, librdkafka | 100000 | 16 | 4 | 0 | 50 | 1263 | 50 | 50 | 50 | 50 |

## Decision

F, which the product extends with [rule J](#sparse-producers). Of A to F, it is the only rule with no late record and no case of steady traffic above 200 ms.

- **C, D and E fail at the very pause they exist for.** The first batch after the pause shows a long gap, the producer turns
  inactive, the watermark jumps, and the rest of the backlog is late: 7.1% against 7.2% with no rule at all. Append gaps
  cannot tell a pause from idleness, but the age of the next batch's records can.
- **One partition cannot recognize a slow sticky partitioner.** At 250 events/s it stays for 1.4 s, and looks perfectly
  regular. That needs the leader's flag (C and D against E).
- **Hysteresis without a price keeps sparse producers active** (D and E at 30,000 events/s). In F a gap of 50 to 200 ms costs a
  second of credit, out of at most three.

With F alone and per-record partitioning at 200 to 400 events/s for each partition, the watermark trails by about 190 ms,
since some producer is always active and inside a Poisson gap. Rule C, the least that the guarantee allows, reaches 183 ms there.
[Sparse producers](#sparse-producers) solves that. The figures before that section come from an earlier model, in which a duplicate was added to a batch
instead of replacing a record.

## Delays in a log node

A producer that sent single records about 50 ms apart, with disorder, lost its activity when a log node delayed one of them: neither its appends nor
its event times looked regular, and its next pause made its backlog late. A record's age bounds its delay, so a gap of at most 50 ms plus that age may
be the log's fault. Exempting all such gaps keeps Poisson producers active ([final-check.md](../measurements/final-check.md)). The exemption is therefore limited to a
producer that has had a regular second, which the checkpoint now records.

The cells are the P99 lag of the watermark in ms, with 150 partitions in `TrafficModel`, one seed.

| a gap of 50 to 200 ms before a fresh batch cannot end the activity | 10K/s, 1 producer | 30K/s, 4 | 40K/s, 4 | 60K/s, 4 |
|---|---|---|---|---|
| never | 178 | 187 | 186 | 175 |
| if the event times are regular (version 1) | 179 | 189 | 191 | 176 |
| or once after a regular second; two delays in a second still end it | 181 | 200 | 199 | 176 |
| **or after a regular second, while the age explains each gap** | 189 | 202 | 203 | 176 |
| or after a regular second, also for the first gap that the age does not explain | 190, above the test's bound | 207 | 208 | 176 |

The price is 12 ms for sparse traffic, and nothing above 400 events/s per partition. If the last event time was not before its append time, the age says
nothing, and one gap after a regular second is exempt.

A changed rule is unsafe in a replay: a record that version 1 made late, above the committed watermark, would now be on time below it, and be dropped as
committed. So a checkpoint of version 1 keeps the old rule until the partition's watermark reaches the watermark that was committed at the upgrade. That
watermark is stored in every later checkpoint, and the first epoch of an attempt commits one for each partition, so later replays switch at the same batch.
`CheckpointUpgradeTest` covers both sides.

## Wrong guesses

- The first version of F took a batch's oldest record as its age. A batch with one resent duplicate then looks delayed, and at
  1% duplicates most large batches have one, so their gaps would cost nothing. This was found by reasoning; the model
  then got duplicates, and the age now ignores records that are already late.
- Ignoring late records hid the pauses of a producer that was not active yet: the part of its backlog that was on time looked
  fresh, so each pause cost a second of credit. `tools/promise-check` found it on an overloaded host, where three producers with about
  five gaps of over 50 ms a second each had 43% of their first 10 s late, although 72% of those records were sent in time. Records up to 200 ms
  old now count towards the age, and a gap of up to 200 ms before a delayed batch earns credit. Ten steady and paused cases of the table were
  run again, with the same results.
- Protection first ended 2 s after the outage for a producer that had caught up in that partition. A stock producer waits 30 s for a silent
  leader, writes on to the other shards, and blocks when its buffer is full. In `tools/promise-check` that took 12 s, and 89,661 of 555,280 records
  were late; the simulation's producer blocks within 320 ms, so it could not show this. A new leader now reports who has not returned, and the
  other leaders flag those producers' batches. Two alternatives were only reasoned about: protecting every producer for `failover_timeout` makes
  one that merely stops delay results by 45 s, and repeating the outage until all have returned doubles the wait for a dead one. The first is
  used for producers that are not idempotent, whose return the log cannot see.
- A `future` record counted with its append time, so one of them in a backlog made the rest late. It is now left out.
- The outage rule first assumed that a producer keeps its id. One that is not idempotent is known by its connection, and
  returns to a new leader under another id, so each failover would have waited the full 45 s. A newly active connection now
  replaces the missing one that is least behind. If an unrelated producer starts at that moment, the missing one loses its protection.

## Reasoned, not measured

- The watermark is constant within a batch, so a batch's own disorder makes none of its records late.
- The 250 ms wait applies to the first event of an outage, and whenever the shard's own clock has jumped. Waiting after each
  repeat would stop a healthy partition for as long as some other shard is full.
- A new idempotent producer starts with most of the credit, because its first second, with cold code, has the most pauses.
- Purity: between two batches or events the bound only grows with the clock, so it suffices to compute it before each state
  change. `ReplayPropertyTest` checks this with random cuts and restores. It fails if the bound is not computed before an outage,
  or if the time of the last outage is not restored.

## Sparse producers

At 50,000 events/s from four producers into 150 partitions, each producer writes each partition every 12 ms on average, at random. Some of the 600 pairs
are always active and in a long gap, so the watermark trailed the clock by 145 ms instead of 75. Other pairs were not active, so a pause still made records
late. A reader of one partition cannot tell such a gap from a pause. The shard's leader can, and flags the producer's batches as sparse.

| rule | a flagged producer |
|---|---|
| F | is treated like any other |
| G | earns no credit |
| H | earns credit through its gaps, and its hold follows the clock |
| I | as H, until the leader stores `PRODUCER_PAUSED`; it then holds at its newest record until its next batch in the partition |
| J | as H, but its hold stands still from `PRODUCER_PAUSED` to `PRODUCER_RESUMED` |

`SparseProducerComparison` runs them for 60 s with one seed and the log's own `ProducerAppendTimes`. Four producers write 150 partitions unless a row says
otherwise. A cell is the median and P99 lag of the watermark in ms.

| steady events/s | F | G | H | I | J |
|---|---|---|---|---|---|
| 10,000 | 50 / 50 | 50 / 50 | 50 / 50 | 50 / 50 | 50 / 50 |
| 15,000 | 50 / 50 | 50 / 50 | 80 / 80 | 80 / 80 | 80 / 80 |
| 30,000 | 118 / 205 | 50 / 50 | 80 / 80 | 80 / 80 | 80 / 80 |
| 50,000 | 143 / 196 | 50 / 50 | 80 / 84 | 80 / 84 | 80 / 84 |
| 100,000 | 107 / 132 | 106 / 131 | 92 / 120 | 92 / 120 | 92 / 120 |
| 500,000 | 73 / 79 | 73 / 79 | 73 / 79 | 73 / 79 | 73 / 79 |
| 2,400, 24 partitions | 50 / 50 | 50 / 50 | 80 / 80 | 80 / **256** | 80 / 103 |
| 500,000, 16 partitions, Java's sticky partitioner | 50 / 50 | 50 / 50 | 80 / 153 | 80 / **264** | 80 / 168 |

With a fault every 5 s, a cell is the late share in percent. A pause or a slowdown to half the rate affects one producer. In a failover, no shard has a
leader for 1 s, and one producer returns 500 ms after the others.

| events/s | fault | F | G | H | I and J |
|---|---|---|---|---|---|
| 15,000 | pause, 1 s | 7.2 | 7.2 | 7.0 | 6.5 |
| 15,000 | failover | 21.7 | 21.7 | 1.3 | 1.3 |
| 30,000 | pause, 100 ms | 0.49 | 0.50 | 0.22 | 0.004 |
| 30,000 | pause, 1 s | 7.1 | 7.3 | 4.7 | 0.011 |
| 30,000 | slowdown, 1 s | 4.8 | 5.8 | 0.04 | 0.04 |
| 30,000 | failover | 6.7 | 21.7 | 0 | 0 |
| 50,000 | pause, 100 ms | 0.08 | 0.50 | 0.21 | 0 |
| 50,000 | pause, 1 s | 2.1 | 7.2 | 4.7 | 0 |
| 50,000 | slowdown, 1 s | 0.71 | 5.8 | 0.009 | 0.009 |
| 50,000 | failover | 0.085 | 21.6 | 0 | 0 |
| 100,000 | pause, 1 s | 0 | 0.14 | 4.7 | 0 |

**Decision: J.** G is the simplest and fastest, and gives up all protection. I was built first, on the guess that pauses are too rare to affect the P99.
They are not where a shard has few partitions, and after each one the watermark waited for the longest gap. J adds a mechanism and removes none: a replay
needs the earlier rules. Data of earlier releases has neither the flag nor the events, so it is classified as before.

### Two bugs found in review

**A regular producer that fell behind was flagged.** A slowdown lengthens its gaps, and the first gap over 50 ms flagged the next batches, which were still
fresh. Their hold followed the clock. In `ProducerSlowdownTest`, a producer with gaps of 40 ms that slowed to a quarter of its rate had late records, although it
had been active by the guarantee's definition. The tables above missed it, because their slowdown is to half the rate and their producers are rarely regular.

| the flag begins | 50,000 events/s | 85,000 | 100,000 | 120,000 |
|---|---|---|---|---|
| at the first gap, as in every other table of this section | 80 / 84 | 80 / 94 | 92 / 120 | 97 / 118 |
| 200 ms after it | 80 / 84 | 80 / 100 | 95 / 122 | 97 / 118 |
| **at a further gap at least 200 ms after it** | 80 / 84 | 80 / 104 | 98 / 123 | 99 / 120 |

The last rule also ignores a single delay in a log node. The model's lags up to 70,000 events/s and its late shares at 30,000 and 50,000 did not change.

**A replay could need a deleted event.** A job pins offsets, and the log keeps one segment before a pinned batch. A reader of a backlog added replay points only
after batches, so a checkpoint could precede a `PRODUCER_PAUSED` event that was several segments before the partition's next batch. Without the event, a replay
made that batch late. `OUTAGE` and `PRODUCER_CLOSED` had the same bug. The reader now adds a replay point after log events (`ReplayAfterRetentionTest`).

### On a cluster

`benchmarks/run --workers 4 --partitions 150 --rate RATE --seconds 40 --warm-up 15 --engine-cores 0-11 --tool-cores 12-15`, J and F alternately, before
the workers had a warm-up. Other builds shared the host and its disk, at load averages of up to 56. Every recount was exact. Each pair is F, then J. The late share includes
the cold start. The first run of J at 50,000 events/s also counted gaps of over 200 ms as sparse.

| events/s | watermark lag, P50 / P99 | card rows, P50 | highest P99 of the topics | late, % |
|---|---|---|---|---|
| 10,000 | 59 / 66, 59 / 66 | 79, 80 | 116, 113 | 0.20, 0.15 |
| 30,000 | 120 / 216, 89 / 94 | 147, 111 | 240, 203 | 0.44, 0.04 |
| 50,000 | 144 / 205, 90 / 107 | 167, 117 | 234, 209 | 0.06, 0.05 |
| 50,000 | 149 / 205, 89 / 98 | 170, 112 | 240, 200 | 0.01, 0.04 |
| 50,000 | 146 / 189, 90 / 102 | 171, 116 | 231, 211 | 0.12, 0.06 |
| 100,000 | 114 / 161, 97 / 127 | 143, 123 | 243, 218 | 0, 0.03 |
| 500,000 | 81 / 103, 86 / 117 | 121, 131 | 218, 226 | 0.29, 0.12 |
| 30,000, `--fault kill:log-leader@25` | 119 / 213, 90 / 100 | 149, 111 | 307, 285 | 0.18, 0.02 |

The rows' P99 fell by less than the watermark's, and misses 125 ms from 30,000 events/s on. It is as high at 500,000 events/s, where no producer should be
sparse, so the remaining tail probably has another cause; it was not traced. A producer's pause was compared only in the model.

### Costs

- At 50,000 events/s the log nodes used 3.9 to 4.2 cores instead of 3.0 to 3.5, and the workers 1.3 to 1.4 instead of 1.0 to 1.2. The likely cause is that
  the watermark now moves in every epoch, so every epoch appends rows. It was not profiled.
- Some traffic that held nothing is now active, and trails by at least 80 ms instead of 50: 15,000 to 20,000 events/s, and fast sticky partitioners with few
  partitions. At 15,000 events/s only some pairs are active, so a pause delays results and still makes most of its backlog late.
- While an outage protects a producer, it holds at its newest record, so that no estimate can make its records late. The earlier lag or more therefore
  returns for `producer_timeout` after an outage, and for `failover_timeout` if the producer is not idempotent.
- Events stay on the heap, which is why the leader limits them to one a second in each shard. That is an estimated 16 MB for each day of retention.
  A new job reads all retained events, 256 in each fetch, even if it starts at the latest offset.
