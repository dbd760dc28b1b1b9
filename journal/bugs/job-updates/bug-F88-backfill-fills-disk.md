# F88: a backfill filled the disks to the last byte

**Found by** a model tester: with 60 rows for each record, all three file systems were full in 10 s, and unrelated topics stopped.

**Cause.** `DiskBudget` assumed two bytes of output for each byte of input, and could refuse only producers. Stored input has none.

**Fix.** A job's appends are refused retriably while its bytes and those of its input topic exceed 16 times the space above the reserve. Producers stop at 8 times, so a job can still process their backlog.
Log nodes report the refused jobs. Status names the cause, and `StallDetector` does not blame a node for the wait.

**What failed.** The refusal alone came too late. A group has 32 MiB in flight, and peers learn of a refusal some ticks later. On disks of 200 MiB, 11 MiB stayed free instead of 21, and a simulated disk with 2 MiB of space filled up.
So a node now admits, for each job and tick, a 32nd of its available space or of its reserve, whichever is larger.

**Cost.** A job waits where it used to write into the reserve, also when another program has filled the disks. The admission limit is 640 MB/s for each job and node with 1 GB available, and grows in proportion.

**Limit.** A majority of the replicas decides, so that one small disk does not stop a shard. That disk can still fill up, and its replicas are then [rebuilt](../log/bug-failed-disk-not-rebuilt.md).

**The rest.** Each leader still admitted one append of any size per tick, usually up to 1 MiB, so a backlog filled a simulated disk of 4 MiB. The test that showed it had been
[replaced by a weaker one](../../measurements/test-audit-0.5.0.md). Carrying an append's excess over to the next ticks did not prevent it alone: the first appends of three leaders already exceed such a margin.

`AppendLimiter` now carries the excess over, and also admits an append only if most replicas have space for the node's outstanding bytes once for each log node, and once more.
A refusal travels in the `SpaceReport`, so that the other replicas report the job too and status names the cause. Near a full disk, large appends are thus paced and refused earlier.

**Tests.** `JobDiskSpaceTest.backlogWaitsForSpaceWithoutRestartsAndOtherTopicsStayWritable`. Without `AppendLimiter` it fails with 1, 2 and 4 MiB free.
