# Whole-cluster simulation

## Problem

Each module had tests against fakes of its neighbours. A wrong answer that needs a planned move, a lagging key group and a failure in the right order
is out of their reach, and a real cluster runs too few such orders and repeats none. [docs/testing.md](../../docs/testing.md) describes the result.

## Decisions

| question | chosen | alternative |
|---|---|---|
| consensus | a model that decides elections and commits from the simulated connectivity | a small Raft over the simulated network would test code that is not shipped; reasoned, not built |
| expected rows | the verifier's recount over what producers had acknowledged and consumers read | a second model in the simulation would repeat that logic; reasoned |
| faults | each seed enables a random subset of the kinds, and three kinds are composed of several steps | see the mutations below |
| lateness | producers mark the records that they created on time, and none may be reported | the recount alone accepts any legal watermark, so it cannot see this |

**Cost.** The first version took about 2 s of CPU per seed, compilation included, for 14 simulated seconds. A profile showed 14% in summing a simulated disk's
files on every write, and most events were the log's clock entries, whose rate a longer network delay lowers. With a running sum, delays of up to 12 ms, epochs
of 50 or 100 ms in most seeds and windows of 500 ms, a seed takes about 0.35 s of CPU for 11 simulated seconds. These changes were not measured one by one.

## Bugs found

| failing seeds | symptom | cause | fix |
|---|---|---|---|
| 1 of 5,000 | **counts too low** | A preload began at the committed watermark. A failure then made its worker the owner of a key group whose emit position was older, and the replica lacked the start of those windows | a replica remembers where it began, and is discarded for an earlier position |
| 2 of 5,000 | **committed rows deleted** | With two log nodes, one started empty on a full disk, took that for its capacity, and the leader trimmed the output to fit | a disk that never had space sets no limit |
| 2 of 5,000 | a shard never commits again | An uncommitted entry was corrupted on the only replica that had it. Its log was the most complete, so every election tried to copy it | a damaged tail that no peer can repair is truncated, and the replica recovers |
| 1 of 6,000 | a worker crashes | A lagging key group of a warm-up run overflowed its queue, and read back from a changelog that such a run lacks | a warm-up commits no epoch while a key group lags |
| 1 of 1,500 | a coordinator failover restarts a job | A second job's deployment closed a silent shuffle connection that this end did not send on, but the peer did | a replaced connection stays open until its attempts end |
| 1 of 1,500 | append time before the request | A restarted log node with one peer took the lower of two clocks, which was the wrong one | the coordinator's clock breaks the first tie |
| 1 of under 500 | the same | A ping that packet loss had delayed voted for its lower bound, 200 ms behind, on the node whose own clock was wrong | such a ping confirms the previous median |
| at least 1 of 500 | no cue for the operator | `cluster status` called a shard available whose leader had no majority | availability needs progress or a healthy majority |

## Failures that were not engine bugs

- **Mismatches with the recount** came from jobs that deduplicate without a unique topic. A late copy that loses to a restamped on-time copy leaves no trace there,
  so the verifier takes it for the canonical one and reports a false mismatch. `gangway verify` has the same limit. Such seeds now restamp nothing.
- **A late record after a 48 ms pause of a log node.** The modelled producer sent a fresh batch every 40 ms, so the pause made a gap of over 50 ms that
  looked like idleness, and cost it its activity. That is between the two stated bounds of an active producer. A stock producer's batch lingers from its first
  record, so its age shows the delay; the model now does the same. A producer that sends fresh records at nearly 50 ms intervals stayed exposed to this; see [final-check.md](../measurements/final-check.md).
- **Liveness timeouts**: a suspended job had been updated beyond the cluster's slots; the operator's `abandon` waited behind a command that needed it; a
  throttled key group was slower than its input. The operator model now shrinks jobs and has a second session, and the throttle ends like any fault.

## Long runs

Seeds 10,001 to 20,000 passed shortly before commit `a8afdb2`: 30 simulated hours, 170,205 faults and operator actions, 17,357 restarts of task groups and
68 million records. That took 11 minutes on 6 threads of a shared 32-core host. Seeds 20,001 to 22,000 passed on `388977c`.
The failing seeds per mutation in the manual were counted before the simulated producers last changed.

## Mutations

The results are in docs/testing.md. Three of the five fail at most 1% of the seeds, so the fixed seeds alone would miss them.

- The missing fence for writers first passed 200 seeds. A zombie's append is also refused by its sequence number, unless the new attempt reaches that
  number while the zombie still retries. A composed fault that holds a zombie in that state made it fail 10 of 400.
- Later changes of the engine and the scenarios lowered that to 1 of 300, so the script's default is 1,000 seeds.
- A milder mutation of the undo, trusting any attempt's state up to the committed watermark, **passed 300 seeds**. It differs only if a worker keeps the
  uncommitted state of one attempt while another commits. The likely reason is that such a worker is told to drop its state first; this was not traced.
  The patch in the repository keeps the other attempt's uncommitted epochs instead.
