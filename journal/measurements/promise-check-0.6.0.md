# The promise check of release 0.6.0

## Problem

This release adds corrections, successors after an accepted loss, and the redirect. The recounts in `verify` and `tools/promise-check` were changed together with
the engine, so they could share its misreadings. A model that wrote none of this code listed the promises, ran the unchanged scenarios, and wrote a second client and
recount from the contract and the manual alone. All results are model-run.

The host was overloaded: up to three clusters shared 7 of its 32 CPUs, at a load average of 100 to 390. So the answers count, and the times are upper bounds.

## The scenarios

At `448dff1f`, with seed 1, once each.

| scenario | faults | result | rows plus corrections against the plain recount | corrections | late records of the schedule |
|---|---|---|---|---|---|
| `single-faults` | 12 | passed | 0 of 2,474,989 differ | 911,425 | 0 of 1,669,980 |
| `multiple-faults` | 8 | passed | 0 of 1,596,109 differ | 204,159 | 0 of 1,771,702 |
| `output-failover` | 12 | passed | 0 of 1,175,729 differ | 39,148 | 0 of 1,087,565 |

They took 6 to 10 minutes each, so `two-copies` was not run. `upgrade` from 0.5.0 ran once afterwards, at `fc0c155f`, and passed: 0 of 905,921 rows plus corrections differ.

## The second client

Python with librdkafka 2.13.2 and idempotent producers; 3 coordinators, 3 log nodes and 3 workers; 143 JSON events/s into 6 partitions. One card had 25% of the events, and one merchant 30%.
A tenth were sent 0.6 to 50 s late, and 5% were sent again, some with a new event time. `retention` was 40 s. The five stages covered `on_event` with slides of 1, 250 and 300 ms,
`every_window`, a tumbling window, `where`, four aggregates, `include`, and a `having` that a late record can make true or false. The recount evaluates every window from its events. The scripts are not in the repository.

| run | commit | `max_lateness` | faults | accepted loss |
|---|---|---|---|---|
| 1 | `448dff1f` | 8 s | all | 441 acknowledged records at the end of an input shard |
| 2 | `448dff1f` | 40 s | none | 461 such records |
| 3 | `448dff1f` | 40 s | none | the end of an output shard, with 8,410 rows that a consumer had read |
| 4 | `a2ee6d57` | 40 s | all | 441 input records |

"All" is, under load: a kill and a pause of a worker, an input shard's leader (20 s) and the active coordinator; an added stage, with a second kill of a worker just after it; a suspension; parallelism
2, 3 and 1; and the removal and return of that stage. For a loss, all three replicas of one shard were replaced by copies from about 11 s earlier. A worker was killed 8 s after each successor's submission.

| promise | result |
|---|---|
| an acknowledged record is stored | 0 of 70,057 missing in runs 1 and 4 before the loss |
| a visible row never changes, repeats or leaves an offset gap | no violation, apart from the destroyed rows |
| each stored id is emitted once, byte for byte; each exception once | no violation |
| rows equal their definition, in window order for each key | no violation |
| rows plus corrections equal the plain recount | 0 of 353,488 identities differ |
| a correction changes its row, is the only one of its round, and equals the recount at that round; a deletion has the deleted values | no violation |
| exactly the records beyond `max_lateness` say `not corrected`, and count only in open windows | no violation; run 1 had 868 |
| the cluster waits for lost data, the command names it, and the job ends | in all four runs |
| old rows before `overlap_from_ms` plus the successor's equal the recount of the surviving log | no violation, once old corrections are dropped by their timestamp (see below) |
| Gangway makes no record late | 0 of 60,378 prompt records in the faults of runs 1 and 4. Seven were late at a producer's start (see below) |
| the redirect: results wait a few seconds for librdkafka | the longest gap between rows in a 20 s pause of the log leader was 2.0 s, in both runs |
| a correction is visible within 2 s of its record's row | **met only without faults**, and missed in one cold start |

The delay of a correction was measured in the 1 ms stage:

| period | late records | median | maximum | over 2 s |
|---|---|---|---|---|
| runs 2 and 3 | 1,042 | 0.51 s | 1.9 s | 0 |
| run 4 before its first fault | 467 | 0.3 to 0.5 s | 1.8 s | 0 |
| run 1 before its first fault, in which rows stalled for 7.5 s | 151 | 0.47 s | 8.7 s | 14 |
| runs 1 and 4, during faults and updates | 2,854 | | 10.1 s | 197 |

A round waits for the watermark, so a stall between a row and the end of its round delays the correction too. The longest delays (10.1, 8.7 and 6.7 s) each lie in a period with a
gap between rows of about that length. Some shorter ones exceed their period's gap by up to 2.7 s; this host could not tell that from a lack of CPU.

## After the redesigns

A model that wrote none of the engine extended `tools/promise-check`, and ran each scenario once with `--busy-host`, at a load average of 35 to 210. Lookups use the JDK's HTTP client.
No row, correction or lookup was wrong, and no acknowledged record was missing.

| scenario | commit | faults | acknowledged records | rows with their corrections | lookups |
|---|---|---|---|---|---|
| `rolling-upgrade`, without rules | `5cc8e32c` | 10 | 1,049,337 | 1,476,656 | 327,916 |
| `long-state` | `5cc8e32c` | 16 | 1,035,018 | 1,456,181 | 212,778 |
| `rolling-upgrade-two-copies` | `5cc8e32c` | 10 | 1,129,052 | 2,193,411 | 273,644 |
| `rule-updates`, twice | `661d210f` | 8 | 774,503 | 1,057,939 | 91,663 |
| `upgrade` from 0.5.0 | `34461209` | 5 | 581,204 | 590,137 | none |
| `rolling-upgrade`, with rule updates | `c60ced6f` | 10 | 760,066 | 1,198,280 | 277,541 |

- `two-copies` and `multiple-faults` passed at `7d069843`.
- In the run with two copies, the host starved the producers too, and 5,255 records of the schedule were late. 82 of them have no allowed cause. The other runs had none.
- A first run of the last scenario failed. Its next release refused every deletion of a topic before `finalize-upgrade`, and so also a job's deletion of its own changelog, upon which the job became `FAILED`.
  No real release has such a field yet, so the test release now refuses only `topic delete`. Such a step [now waits](../bugs/upgrades/bug-step-needs-next-version.md).
- In that run, a coordinator filled the 48 MiB code cache of C1 within three minutes, and its compiler stopped. `conf/c1.jvm` now reserves 192 MiB.

## With timing enforced

A model that wrote none of the engine listed the promises again, and found five that no record of a stock client covered.

| promise | check |
|---|---|
| P99 under 250 ms without failures; a correction within 2 s | the new scenario `no-faults` |
| a round of corrections is visible at `committed_watermark` | every scenario now samples that topic's end offsets too |
| a new `having` applies at once, and another rule within 5 s | `rule-updates` and `rolling-upgrade` compare the switch with the command's return |
| `min`, `stddev`, `include`, computed keys, composite ids and expressions, in Avro too | [tools/rule-check](../../tools/rule-check/README.md), written from the manual |
| a stalled connection between nodes changes no row | `run-with-stalls`. The simulation's stalls now also hit connections to log nodes; seeds 1 to 400 pass |

Each scenario ran once, **without `--busy-host`**, at its usual 1,500 to 14,000 events/s. The nine or more nodes and the clients had 3 CPUs, or the idle time of others on a host with a load average of about 100.
In those that passed, no row, correction or lookup was wrong, no acknowledged record was missing, and no record of the schedule was late. The four that failed ended before their recount.

| scenario | commit | faults | records of the schedule | rows with their corrections | lookups | result |
|---|---|---|---|---|---|---|
| `no-faults` | `c1adb6ef` | 0 | 159,919 | 268,125 | 48,383 | passed: P99 180 ms above `max_out_of_orderness`; corrections at most 47 ms after their round's rows |
| `short` | `c1adb6ef` | 1 | 379,670 | 341,308 | 13,290 | passed |
| `rule-updates` | `c1adb6ef` | 4 | 657,108 | 750,853 | 54,400 | passed |
| `rolling-upgrade` | `c1adb6ef` | | | | | **failed**: the slow start below |
| `upgrade` from 0.5.0 | `21b82216` | | | | | **failed**, probably likewise: results were delayed for 113 s |
| `rolling-upgrade`, seed 2 | `90b2bf78` | | | | | **failed**: the read-back below |
| `log-failover`, `rule-updates`, `two-copies`, with stalls, seed 3 | `90b2bf78` | 13 | 2,474,982 | 3,189,595 | 217,969 | passed |
| `single-faults` | `c2975c32` | 12 | 1,592,319 | 2,359,647 | 174,271 | passed; the longest gap between rows was 1.3 s |
| `commands`, `producer-pause`, `output-failover` | `c2975c32` | 12 | 1,920,261 | 2,068,691 | 193,019 | passed |
| `large-group`, `many-partitions`, seed 4 | `c2975c32` | 11 | 1,785,443 | 1,794,093 | 147,050 | passed |
| `upgrade` from 0.5.0 | `033cd0bc` | 5 | 1,484,152 | 2,199,375 | none | passed |
| `rolling-upgrade` | `033cd0bc` | 10 | 814,836 | 1,624,256 | 256,332 | passed, with lookups, corrections, long state, three rule updates, and old and empty disks |
| `long-state` | `033cd0bc` | 16 | 678,457 | 676,567 | 104,575 | passed |
| `multiple-faults` | `033cd0bc` | 8 | 2,194,131 | 1,976,114 | 108,504 | passed |
| `short` | `2c7b446a` | 1 | | | | passed |
| `rolling-upgrade`, seed 2 | `2c7b446a` | | | | | **failed**: results were delayed for 121 s in the rolling restart. Ten other clusters had just started on the same CPUs, and its loops waited for a CPU about three quarters of the time. This seed has never passed |

Three more runs were ended early, without a result. The rule check passed seeds 2 to 7 at `ebd6f2d8` and 8 to 19 at `aad3ca31`: 89 updates and 91 faults, 259,371 rows and 32,557 lookups. At `2c7b446a` seed 20 passed. Seed 21 ended when an update was rightly refused for slots while a worker was down, so the workers now have spare ones.

**A slow start stopped results for 75 s.** After a kill of the whole cluster, a log node that listened but answered nothing for over 2 s counted as a host that had lost power. Starting nine JVMs on three CPUs sufficed.
Pausing one node for 4 s at that moment reproduced it: a stall of 87 s, against 34 s without the pause. `d5a2096a` fixes it; the stall was then 49 s, on busier CPUs.

**A changed `where` held `committed_watermark` for over 60 s.** The workload resends ids with new event times, so the stage [read all retained input](../../docs/semantics.md#first-rows) again, 12 minutes of it, at idle priority.
The other stages were on time 6 s after the fault. That follows the manual, but it means that one such id makes a rule change cost the input's whole retention.

**A first latency check was wrong.** It measured from second 8 of any scenario, when the JVMs were still compiling on three CPUs. `sticky-1k` failed it with a P99 of 2.5 and 1.3 s, and `log-failover` with corrections 2.2 s after their round.
The manual exempts a cold cluster, so `no-faults` measures after 60 s. But the first of those `sticky-1k` runs also had 75 late records of 28,143 without an allowed cause, which is the known issue K6 to K8.

### The earlier reproductions

At `ebd6f2d8`, the six cases of release 0.5.0 pass, and 114 of the 115 reproductions of 0.4.0's bugs hold, F71 and F78 among them. **F11 still shows**, with 10 records lost. Two timed out on starved CPUs, and held when repeated. Those below ran from an adapted copy.

| reproduction | why it cannot run unchanged | change, with the same assertions |
|---|---|---|
| F38, F40 and the others that post commands | status 428 | `If-Match: *` |
| F24 | all-new addresses need the id | `--cluster-id` |
| F49 | the job gets a successor | the successor's names |
| F9 | the forced recovery is refused | expects the refusal, and repeats the command once all nodes run |
| F84, K17 | ids now move to the log, so the job does not fail | its window keys grow instead |

### The release

At `c2975c32`, the demo is `EXACT` from a fresh clone, and from the release archive outside the checkout. The fixtures of formats 1 to 6 open. After an upgrade, the log nodes and coordinators of 0.5.0
exit with 1 and name the format; all 69 stored files were unchanged, and this release then continued on them.

### Reviewed tests

- The tests between `1ad05edd` and `ebd6f2d8` only add cases. The narrowed next release no longer had a job's own step that needs the new version; `c2a35857` restores one, and such a step now waits.
- [Seed 540](../bugs/tests/bug-seed-540.md) has its workload again, with ranges four times as large. The cause is shown, and bursts still exceed a range.
  `7f02e7e2` extends those ranges to all seeds with rules, after seed 4001025 failed. **That is less strict**: no seed now sends most steps of a stage with rules in parts, and the system still sends one part for each round trip.
  That seed still fails at `c2975c32` with only the backoff of `308b35b7`, so the larger ranges do not hide that livelock.
- `FetchedInputTest` had stopped comparing the order within a partition; `e1c39a66` restores that. The other tests that changed with the detours, the cells and the fetches are as strict as before.

The capacity page named the hot key group, each node's use and a killed log node, and its disk forecast stayed in hours after a restart. Every example ran as its header says, but the sample input fires only 4 of the 15 rules of `velocity-rules.yaml`.

## What the first check found

No wrong row, wrong correction or loss. Two statements of the manual were wrong or incomplete, and are corrected.

**Which old corrections to drop after a loss.** The manual gave a row's time as its timestamp or `window_end - 1`, and did not mention corrections, which have both. With `window_end`, 146 of
34,411 identities in run 2 kept wrong values: a lost late record had corrected a window before the overlap, and the successor, which never saw that record, has nothing to undo. With the timestamp, none did.
Run 1 could not show this, since its overlap began more than `max_lateness` before the loss.

**A new producer's first records.** Twice, the first 3 or 4 records of a new idempotent producer were appended 507 to 530 ms after its start, and were late by 2 to 14 ms under the default of 500 ms. They were corrected.
The first guess was the overloaded host. But against librdkafka's own mock broker, the first record took 505 to 509 ms in 3 of 6 starts with idempotence, and at most 50 ms in 6 without. So the wait is in the client.
The manual said that the default covers new producers.

## After the last fixes

At `7f02e7e2`, the six cases pass, formats 1 to 6 open, and 0.5.0 refuses the new data without a write. The demo is exact from a fresh clone and from the release archive.
The upgrade from 0.5.0 is exact with timing enforced, in 962,623 rows. Of 5,000 new simulation seeds, 4002827 fails.

Of the 115 reproductions, 113 held at once, F11 among them, and two when repeated. One had found its host too slow. **F70 failed on starved CPUs**, with 5 late records and 247 expired sends of a Java producer that stayed on the dead host.
It had held at `ebd6f2d8`, so a regression is not excluded.

`ShardLossTest` then failed, because a change of fetch timing had moved a heartbeat between two abandonments. Reverting that change made it pass, and would have hidden the race, which `1d32a3e3` ends. These checks predate that commit.

## Not checked

- The redirect with TLS, consumer groups, idle producers or Java's default timeouts.
- Corrections after a change of `max_lateness`, after lost state, at a high rate, and their permissions and cost.
- Successors of readers, backfills and earlier releases; a second successor; the loss of an old segment; producers that keep running through the loss.
- Shuffle detours on real processes, since a local cluster has one host address; bridges, beyond their reproductions; any rate above 14,000 events/s.
