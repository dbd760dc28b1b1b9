# An independent check of damage, loss and upgrades

**Problem.** The authors of the recovery code also wrote its tests, mostly on the simulator. Someone else had to follow the manual on real processes, with new variants.

**Method.** Each scenario used a local cluster of three coordinators, three or four log nodes and two workers, with the example job at parallelism 2 and `max_out_of_orderness: 500ms`.
`gangway load` sent 200 events/s with 5% duplicates. A stock Java producer recorded the acknowledgements of a second topic, and a stock consumer recorded the offset and value of every row.
At the end a new consumer compared all topics with that record, and `gangway verify` recounted. Each scenario ran once or twice on a busy host, so there are no timings.

## Variants

"Exact" means that every recorded record and row was unchanged, no row repeated, and the verdict was `EXACT` with no late record.

| variant | outcome |
|---|---|
| a flipped bit, then a zeroed block, in every open segment of all three log nodes | exact, no operator |
| every file of one log node truncated, flipped or zeroed; different shard directories deleted on each node | exact, no operator |
| a full disk; the oldest segment deleted on two nodes, the next one damaged differently on all three, and an index flipped on all three | exact, no operator, with 30 kB and 1 MB batches |
| the same, with one 1 MB entry damaged on all three | its readers waited, and status named the range |
| the directories of two coordinators swapped; those of two log nodes swapped and swapped back | exact |
| two old log directories with the third node down; three old ones; two empty ones | waited with the reason; exact when one current directory returned |
| two empty log directories and consent | exact |
| power loss, with one old log directory and two old coordinator directories | exact, no operator |
| the Raft log truncated or deleted on two coordinators; a flipped bit in every file of all three | exact, no operator |
| one Raft entry zeroed on all three coordinators | waited; exact after two consents |
| all coordinators on old directories under a running job | waited. The running attempt kept writing its rows |
| a metadata backup restored twice, the second time with all nodes down; one from before an update, a suspend and a resume | exact |
| a backup that was 80 s old | **finding 1** |
| the changelog shards 8 s old on all log nodes, and consent | **finding 2** |
| the same for the output shards, or the input shards | the job continued. The lost rows stayed lost, and the lost input stayed counted, as the consent reported |
| all coordinator and log directories old, while the workers kept running | **finding 3** |
| another cluster's directories, with the same addresses, on one log node and one coordinator, on two log nodes, or on two coordinators | refused, or see [below](#caveats); exact when the own ones returned |
| a cold copy beside the original, in which the job was canceled and a topic deleted; then its directories in the original | exact |
| a drain and reboot of each role; a drained node that returns empty; a removal during which a log node and a coordinator are killed, and then an empty disk | exact. A second drain was refused |
| clock steps by libfaketime: two log nodes +2 d, all three +2 d for 15 s, all three -1 h, and a restart during a step | exact; status warned |
| 0.1.0 and 0.2.0 killed under load, and started with this release; then a worker's kill, an update that adds a stage, and a kill of all nodes | exact, the added stage included |

## Findings

1. **A backup that was over a minute old failed every job for good.** A changelog is trimmed behind each commit, although the manual promised any age within the input's retention.
   Two fixes were written at the same time. One moved the old commit up to the watermark of the log nodes' retention pins, and was exact. The kept one stores the whole jobs
   on the log nodes, which also keeps later jobs and updates, and replays nothing.
2. **After the consent to a loss in a changelog, the job gave wrong results.** Workers that knew the lost positions failed the job. Restarted ones restored what was left, and the job
   emitted 9 ids twice in the simulation while it was `RUNNING`. Failing the job was no fix, since `job resume` restarts the workers' tasks. It now starts again at its visible watermark with new changelogs,
   like a job with `start_from`, and the output positions suppress the repeats. Reusing the changelogs was rejected, because a restore during the replay would meet their trimmed start.
   Canceling a backfill failed simulation seed 295, in which nothing was lost; it keeps its end offsets instead. `ShardLossTest.lostStateIsComputedAgainFromTheInput` tests it.
3. **Workers that outlived the restore of a cold copy committed their lost input offsets.** The attempt had the same number in the old metadata, so the coordinators took its checkpoints. The job failed,
   and a resume would have skipped the records that refill those offsets. A member now ends its attempt when the committed watermark goes back, and drops standby copies that are ahead of the commit.
   The rows then equal the recount of the restored input; what was acknowledged after the copy is gone, as after any such restore.
   `MetadataRollbackTest.workersThatOutliveTheRestoreOfAColdCopyCommitNothingOfTheLostInput` tests it.
4. While the coordinators waited on old metadata, status showed every log node as `DOWN`, although the consent depends on which ones run. They are now `RECOVERING`.
5. A log node's warm-up that lasted over 30 s scrubbed its discarded files, and logged an error that advised `--accept-data-loss`. Those reads no longer complete.

## Caveats

| caveat | judgement |
|---|---|
| a withdrawn submission's rows are briefly visible | no longer possible, by reading: no barrier precedes a job's first commit, and that commit ends the submission |
| two directories of another cluster with the same addresses outvote an intact third | they do, and the coordinators alone cannot tell this from one foreign directory among three. Nothing was lost: the third moved its files to `foreign/`, and every log node and worker was refused. But the manual advised emptying a refused node; it and the warning now point to the coordinators |
| a reversed clock step that the producers shared | the page said `late`, but records can be `expired` until the clocks catch up. The page is corrected; the behaviour remains |
| the other caveats of `docs/guarantees.md`, and the printed warnings | none excuses lost data or a wrong result that Gangway causes |

## Replaced tests

| test | judgement |
|---|---|
| `AdmissionTest`, `WorkerFailureTest` | they follow the new admission rules with the same assertions, and new cases cover the refusal |
| `ShardSupervisionTest.failedReplica…` | stricter, with the same timeout |
| `ProtocolChecker` | each old rule has a counterpart. The rule of complete groups is waived during a switch or a fill |
| `RecoveryPolicyTest` | as strict about commits. Its model consents whenever a majority has no entry, so it no longer shows that an interrupted first start needs no operator. Six real ones, killed as their first Raft files appeared, needed none |
| the malformed backfill | `BacklogTest` requires an exception for each record, where `JobEndTest` required a failure |
| `ChaosTest`, `QuickStartTest`, `TlsTest` | stricter: the old `EXACT` allowed any late record, and `LATE_EXPLAINED` allows only explained ones. With 250 ms, chaos does not notice a shorter delay |
| `BackupTest` | it now restores under a running job, with input before and after the backup |
