# The checks of release 0.7.0

The production code is that of `5e1d77ef`, unless a row names another commit. Models that wrote none of the fixes wrote the checkers of clients' records. All checks shared one host of 32 cores, which was saturated for most of the time.
[The runs at full size](full-size-0.7.0.md#the-releases-code) had hosts of their own.

## Clients' records

Stock producers, consumer groups, offset commits and lookups ran at about 900 records/s. Every run that reached its recount had all acknowledged records, and exact rows, corrections and lookup values.

| check | seed | result |
|---|---|---|
| overlapping faults of every role | 6 | **No recount:** results were still 9.5 s behind 90 s after the last fault. It shared its six cores with the test suite |
| | 7, 8 | No violation, with 231,763 and 200,352 acknowledgements. The longest delays were 85 and 34 s; the first [breaks the brief's 60 s](../bugs/late-records/bug-F78-power-loss-stall.md), and we did not trace it |
| rolling upgrade from `9a4c6b2e`, with two copies, spilled state, a reader, and a node of each role taken back | 4 | Beside the test suite, **two catch-ups took over 60 s**, the first before any node was upgraded. Repeated on six cores of its own: no violation |
| | 5 | **12 lookups [trailed the watermark](../bugs/lookups/bug-lookup-lag-after-resume.md)** |
| | 6 | No violation |
| a cluster of `9a4c6b2e` is killed under load, and starts as 0.7.0, 0.6.0 and 0.7.0 | 3 | **One fetch returned a committed offset of 159 instead of 160**, as the cluster started as 0.6.0. Repeated: no violation |
| `tools/promise-check/run --seed 2 rolling-upgrade`, at `c52ceb45` | 2 | **Fails** before its recount: [a slow read-back](../bugs/job-updates/bug-where-read-back.md) |

The offset is not explained. After a timeout, the Java client's next `committed()` returns the response to its earlier request. That caused the same alarm in the other checker, which now allows for it, and this one does not. The run's history was not kept, so we could not confirm it.

## Seeds

| simulation | new seeds | result |
|---|---|---|
| the cluster, from 9100001 | 4,000 passed | 3 failed, each for [memory on a shared loop of 256 KiB](../bugs/workers/bug-least-memory.md). None had a wrong answer |
| `RandomRangesTest` at `510f43a3`, from 700001 | 1,995 passed | 5 had exact rows and a needless `Coverage` line, which is [fixed](../bugs/data-loss/bug-unfinalized-coverage.md) |
| `RandomRangesTest`, among 800001 to 802000 | 584 passed | none failed; we stopped the run for lack of CPU |

## Reproductions of earlier bugs

| set | commit | held at the first run | the others |
|---|---|---|---|
| G1 to G88 | `510f43a3` | 82 of 85 | G80 is obsolete. G35 and G72 timed out under overload, and held alone |
| the seven cases | `510f43a3` | 7 of 7 | |
| fault histories | `510f43a3` | 13 of 14 | F71 is open. Those of F11 and F78 did not run |
| testers' finds during 0.7.0 | `510f43a3` | 3 of 6 | one shows F78. Two could not place their leaders; one of them held in a third run, and `java-retry-ends-other-silence` never reached its check. 27 others did not run |
| bugs of 0.4.0 | `c52ceb45` | 96 of 99 | `other-job-growth-fails-job` and `known-17-failed-job-update` timed out while they waited for a job's failure; [0.6.0's check](promise-check-0.6.0.md#the-earlier-reproductions) had to adapt two such scripts, since ids now spill. `isolated-leader-traps-clients` could not place its leader |
| G bugs with host faults, and G71 | `5e1d77ef` | 11 of 12 | G12's script, `fast-clock-ends-hold`, could not place its leader. An earlier start of 14 at once overloaded the host, and was stopped before any result |

G26 and G29 hold through their `Coverage` lines; their rows still differ. The other reproductions were not repeated on the release's code.

## The release

The fixtures of formats 1 to 7 open. The demo is `EXACT` from a fresh clone, and from the release archive outside the checkout.
A run of the whole suite beside these checks failed only `CapacityTest`, whose loop then sent too few events for status to name a hot key. The suite did not run on two cores.
