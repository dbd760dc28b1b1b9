# Which producers hold the watermark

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

F. It is the only rule with no late record and no case of steady traffic above 200 ms.

- **C, D and E fail at the very pause they exist for.** The first batch after the pause shows a long gap, the producer turns
  inactive, the watermark jumps, and the rest of the backlog is late: 7.1% against 7.2% with no rule at all. Append gaps
  cannot tell a pause from idleness, but the age of the next batch's records can.
- **One partition cannot recognize a slow sticky partitioner.** At 250 events/s it stays for 1.4 s, and looks perfectly
  regular. That needs the leader's flag (C and D against E).
- **Hysteresis without a price keeps sparse producers active** (D and E at 30,000 events/s). In F a gap of 50 to 200 ms costs a
  second of credit, out of at most three.

What remains: with per-record partitioning at 200 to 400 events/s for each partition, the watermark trails by about 190 ms,
since some producer is always active and inside a Poisson gap. Rule C, the least that the guarantee allows, reaches 183 ms there.
Fewer partitions avoid it.

## Delays in a log node

A producer that sent single records about 50 ms apart, with disorder, lost its activity when a log node delayed one of them: neither its appends nor
its event times looked regular, and its next pause made its backlog late. A record's age bounds its delay, so a gap of at most 50 ms plus that age may
be the log's fault. Exempting all such gaps keeps Poisson producers active ([final-check.md](final-check.md)). The exemption is therefore limited to a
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

## Open: sparse partitions

At 50,000 events/s from four producers into 150 partitions, each producer writes each partition every 12 ms on average, at random. Some of the 600 pairs are always active and in a long gap, so the job's watermark trails the
clock by 145 ms instead of 75, and P99 is 240 to 267 ms. A reader sees one partition, and cannot tell that gap from a pause. The shard's leader could: the producer has appended to its other partitions meanwhile.
That needs a new field in the stored batches. Narrowing the leader's flag from 200 to 50 ms would gain an estimated 18 ms, for more late records; it was not built.
