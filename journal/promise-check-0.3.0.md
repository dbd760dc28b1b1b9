# The promise check after the redesign

## Problem

`tools/promise-check` had not run since rows became visible without an epoch's commit, and had no scenario for `replicas: 2`. `ChaosTest` had failed once on
an overloaded host, and its output was lost. A checker that wrote none of the engine ran both on one shared 32-core host, at load averages of 22 to 137.
The tool asks for six idle cores per cluster, and did not get them.

## Runs

| build | code |
|---|---|
| A | `cb20c845` |
| B | main of about ten minutes later, with the coordinator fix below |
| C | `489ecf2e`, with that fix |

In every run with load, no acknowledged record was lost, no visible row changed or repeated, and the count rows equalled the recount with the reported watermarks.
Every run with a late record differs from the plain recount. Producer 0 is the one that also sends event times that are ahead.

| scenario | build, seed | faults | unexplained late records: producer 0, others | other violations |
|---|---|---|---|---|
| `commands` | A, 1 | | | a leader without a majority |
| `commands` | B, 1 | | | none: **passed** |
| `log-failover` | A, 1 | 3 | 196, 0 | |
| `log-failover` | B, 2; C, 1 | 3 each | none: **passed** | |
| `stock-timeouts` | B, 1 | 3 | none: **passed** | |
| `producer-pause` | A, 1 | | 527, 0 | |
| `single-faults` | A, 1 | 12 | 37, 0 | |
| `multiple-faults` | A, 1 | 8 | 10,830, 0 | |
| `output-failover` | A, 1 | 12 | 424, 0 | |
| `two-copies` | A, 1 | 6 | 711, 0 | |
| `one-log-node` | B, 1; twice | 8 each | 15,551 and 630, 0 | |
| `large-group` | B, 2 | 8 | 295, 0 | 4 of `missing_key`: the check's error |
| `many-partitions` | B, 2 | 3 | 3,965, 0 | 8 of the same |
| `many-partitions` | C, 2 | 3 | 98, 0 | |
| `upgrade` from 0.2.0 | A, 1 | 5 | 2,314, 1,397 in the first 4 s of 0.2.0 | 1,273 classes: the check was outdated |
| `upgrade` from 0.2.0 | B, 1 | 5 | 1,484, 0 | |
| `sparse-30k` | C, 1 | 3 | 1,374, 1,401 | a restart during a log failover, which was a planned move after the previous fault. The replay gave the same rows |
| `sticky-1k` | B, 1; C, 1 | 0 | 3,025 and 108 in all | |
| `sticky-100k` | C, 1 | 0 | 10,229 in all | |

`sparse-80k`, `150-workers` and an upgrade from 0.1.0 did not run.

With two copies, the longest gap between any rows was 314 ms when all workers of one copy and then a worker of the other were killed. The tool does not record
whether that last worker ran tasks at the moment of its kill; it did when the fault began.

## Findings

**A coordinator stayed leader without a majority.** After both followers were killed, status still named it as active. The restarted followers tried to join it for 40 s, until
the scenario stopped the cluster. Ratis checks a leader's majority only when its event queue has been empty for an election timeout of 600 ms, and the leader proposes more often.
The leader now steps down after 2 s without a commit and without a majority. Its test times out after 60 s without the fix. The first guess, an interrupted admission, was wrong.

**An event time that is ahead ends a producer's hold.** The watermark follows the producer's newest event time, so the rest of its backlog is late. `489ecf2e` ignores a time after the append time.
A time that is ahead by less than the backlog's age still has this effect. `multiple-faults` and `one-log-node`, where it was largest, were not repeated on that commit.
The runs do not separate this cause from delays of the client on the busy host.

**The sticky and sparse scenarios have late records outside any fault.** Their producers are not steady, and `max_out_of_orderness` is 50 and 96 ms. Starved client threads would
explain them, but the tool does not record those, so this is not shown. They need a run on an idle host.

## Corrections of the check

- Input from before an upgrade may have its release's class for a missing key, and its release's late records.
- Of two equal copies, the check took the lower partition's as canonical whenever the reported watermarks allowed it. In all six pairs, that copy had arrived 139 to 592 ms after its event time,
  and the other, timely one had the `missing_key` row. The check now uses that row.

## Chaos

`chaos --faults=20 --rate=1000 --epoch-interval-ms=50 --max-out-of-orderness-ms=250 --jvm-option=-XX:TieredStopAtLevel=1` ran 12 times on build A.

| seeds | verdict |
|---|---|
| 1 (six times), 2, 3, 5, 7 | `EXACT` |
| 4 | `LATE_UNEXPLAINED`: 1 record, ready 13 ms before a 242 ms pause of the load's process, and appended at its end |
| 6 | `LATE_UNEXPLAINED`: 12 records. The three printed ones were created in a 310 ms pause of that process before the first fault, and appended 21 to 26 ms after they were ready |

No log node had a fault at those times. The verifier allows a record 10 ms from the application to the log, which a starved host exceeds. That is the likely cause of the lost failure, but seed 1
did not repeat it. Neither the test nor the verifier was changed.
