# Code audit

A model that had written none of the code read it, to find what the tests and simulations could not: wrong assumptions about a dependency,
and paths that no scenario generates. It read the modules `worker`, `runtime`, `shuffle`, `log` and `operators` almost in full, and most of `coordinator` and
`cli`. It did not read `placement`, the web page, the job file parser, `verifier` or `benchmarks`. Code that changed later was read only in part.

## What was checked against what

| code | against | result |
|---|---|---|
| Kafka endpoint | kafka-clients 4.2 and librdkafka 2.0.2 in tests; the Java `TransactionManager` source; librdkafka's issue threads | faults 4 and 7 |
| consensus | Ratis 3.3.0 sources: every `force` and rename in `ratis-server` | fault 5. Ratis syncs no directory, see below |
| Netty buffers | ownership of every buffer by reading; a cluster with `leakDetection.level=paranoid` | no leak in 60,000 events with two jobs, a killed and a paused log node, a killed worker, a cancel and a topic deletion |
| files | the order of write, fsync, rename and directory fsync, and a failed fsync, by reading | no fault in `runtime.file` or the log |
| undo, restore, preload, window feed, source pacer | their invariants, by reading | no path to a wrong row. Faults 1 and 2 halt a worker |

## Faults

Faults 1, 2, 3, 5 and 7 were found by reading, and were not reproduced on real processes. Faults 1 to 4 and 6 have regression tests.

1. **Canceling a job could halt a worker.** The topology without the job's changelogs arrives just before `Abort`. A standby's timer in between looked up
   the deleted topic and threw. The seeded scenarios never cancel a job or remove a stage. Such a read is now dropped.
2. **A backfill with a wrong schema had no memory bound.** Only valid events advance its watermark, so every exception row was held, and those rows
   were not counted as state. Each worker in turn would have run out of heap. The rows now count, and the job fails with the cause once a partition holds
   too many at one watermark. Advancing the watermark artificially was rejected: it would write billions of identical rows in place of one reason.
3. **Kafka clients were bounded one by one.** 4,096 connections could hold gigabytes of direct memory, for example when many consumers woke for one
   commit, and a frame could grow to 64 MiB before the 16 MiB limit applied. Incomplete requests, waiting requests and unsent responses now have a limit
   per node. Refusing whoever exceeds a limit would let a few stalled clients exclude all others, so the largest holder is closed. The first version
   reserved 8 MiB for each fetch; 16 slow consumers would then have been disconnected in turn, so a fetch now gets a sixteenth of what remains.
4. **A transactional Java producer got no explanation.** The client drops the message of `TRANSACTIONAL_ID_AUTHORIZATION_FAILED`. It shows that of
   `CLUSTER_AUTHORIZATION_FAILED`, which librdkafka also treats as fatal.
5. **A coordinator deleted its older log before the newer one was durable.** After a process crash the newer one may be only in the page cache. It is now synced first.
6. **Metadata with a missing field decoded to null or 0.** It is now refused with the field's name. This showed that the stored-data fixture was older than
   the standby field. No release had written that format, so the fixture was created again.
7. **A forgotten librdkafka producer had to restart.** After 7 idle days, or above 50,000 pairs in a shard, its next batch is out of order. Kafka
   accepts any sequence from an unknown producer. Doing so would let a new producer's second batch overtake its first in a failover, which is far more common.
   A creation time in the producer id would tell the two apart, but leaves fewer random bits, and a collision drops records silently. The error loses nothing.
   It was fixed later: each shard keeps a Bloom filter of the producers that it has evicted, and only those may continue at any sequence, as in Kafka's `ProducerAppendInfo`. It has no false negatives, and a
   false positive gets Kafka's behaviour. Never evicting by time was rejected, since the count limit would remain. `ProducerTest` covers it; no real client was left idle.

Ratis creates and renames segment files without syncing their directory. The reader accepts a segment under either name, and ext4 and XFS make a new file's name durable
with the file. POSIX does not promise that, so it was closed later: see [consensus-tuning.md](../decisions/consensus-tuning.md#directory-syncs).

## Counters

| counter | test |
|---|---|
| epochs across 2^31 and 2^32, with faults and a recount | `LargeEpochTest` (new) |
| log positions, offsets and terms across 2^31, 2^32, 2^53 and 2^62 | `LargePositionTest` (new) |
| producer sequence numbers | `ProducerTest` |
| positions in the id index | `IdSetTest` |
| relative times | `OperatorLimitsTest` |

The new tests found nothing. No test runs a worker on input offsets above 2^32; they are `long` throughout.

## Design

No file had a second job. `duplicates` reported almost only runs of the same shape, such as option declarations. Merged: a shard's majority, the TLS listener
context, and three limits that stood twice. Eight class names stood for two engine classes each, and were made distinct. Two decompressors remain on purpose: the log
validates with Kafka's own codecs, which proves that a consumer can read the batch, and the worker's allocates nothing per batch.

## Second design review

After the changes for speed and recovery that followed 0.1.0, a model that had written none of them read all of them in the engine's main code, twelve of the largest engine classes, and the manual except its performance pages. It did not read the tests' changes, and found no wrong result. It measured nothing.

| subject | finding | change |
|---|---|---|
| method names | about 300 were one word, such as `tick`, `apply` or `accept` | renamed by symbol through the compiler's tree API. Lifecycles, record accessors, and `cancel`, `clear` and the like on timers and buffers remain |
| second jobs | `LogService` also ran the writes and the upgrade of `node.meta`; `SegmentedHashTable` held its load factors and buffers; `GroupMember` routed records; `Membership` validated registrations; `Session` timed heartbeats | `NodeMetadataStore`, `SegmentSizing`, `HashTableScratch`, `ShuffleRouter`, `RegistrationValidator`, `HeartbeatTimer` |
| one job | `Replica`, `Leader`, `AttemptDriver`, `ConsumerGroup`, `Metadata`, `SourceTask` and `LogClient` are each one state machine or table | none |
| repeated logic | none in the engine; the runs that match are declarations and test fixtures | none |
| dead code | one method had no reference. `PartitionService.appendBatch` and `AdminClient.getCoordinatorStatuses` serve only tests | the first was deleted |
| experiment switches | the three in `Experiments` are used by benchmarks or the simulation | none |
| manual | the epoch interval, the standby copies' memory and the upgrade were outdated | compared with the constants, and rewritten |

Two renames were wrong at first:

- `Job.spec()`, `state()` and `committed()`, and `LogNodeRecord.id()`, are derived values of stored records. As `getSpec()` and so on, Jackson would have taken them for
  properties and written them into the metadata, which compiles. They were changed back before the commit; a method of a stored record must not begin with `get` or `is`.
- A new name in an inner class hid a method of its outer class. The compiler reported it, because the parameters differed.

### Input files

The example job, its CSV and JSON Lines input, and a log node's and a worker's file were each rewritten in the ways that editors and spreadsheets save them, 181 files in all.
None was misread silently or crashed. 109 gave the original result; the others are invalid or changed on purpose, and gave a message, a warning or an exception row, except:

| file | before | now |
|---|---|---|
| an input that is empty or has only a header | no output, exit code 0 | also a warning |
| a node's file with a YAML syntax error | the previous line's number, and five lines from the parser | one line with the right number |
| a node's file that is empty, or has a no-break space after its first colon | a message of Jackson, in one case with a class name | says that the file has no fields |

## Third design review

A model that had written none of them read most changes to the engine's main code from 9bdb57a to 9adb5c1, and the changes to existing tests since 9faf76c. It found no wrong result.

### Rows before a replicated COMMIT

| schedule | why it is safe | test |
|---|---|---|
| a power loss drops the entry everywhere, with or without a new attempt | every assignment repeats the commit, and a fence commits through its base epoch | `JobShardTest` (new) |
| a deposed leader has missed a whole attempt | its fence would commit discarded batches, but needs a quorum, and no `COMMIT` overtakes it | `JobShardTest` (new) |
| a deposed leader has appends that no other replica got | a partition has one writer, and a retry has the same bytes. The log does not check this; `LogRequest.Append` now states it | read only |
| a standby copy reads a prefix of an epoch | any response may end at any batch; a restore waits for the replicated epoch | `JobShardTest`, for the wait |
| the job ends before the entry is synced | the coordinator keeps an ended job while it has an output topic | read only |
| segment roll, retention, repair | index files and deletions still follow committed entries, and a truncation rebuilds the index | `LogFaultSimulationTest`, seeds 70000 to 70299 |
| a consumer's position or committed offset is beyond a new leader's end | it gets `NOT_LEADER_OR_FOLLOWER`, on which Java's `FetchCollector` and librdkafka's `rdkafka_fetcher.c` keep the position | `JobShardTest` |

One property is weaker: a new leader's end offset can be below the old leader's until its fence, `JOIN` or segment start has committed. A consumer that seeks to the end
just then starts a few epochs early. A deposed leader's end offset could already be stale, so this was documented and not changed.

### Changed tests

| commit | as strict as before? |
|---|---|
| da9be78 | yes; it adds traffic and keeps the limits |
| 70c71f4 | yes; `-E` lets kcat continue after a connection error, and the exit code and rows are still checked |
| bb4485e | yes; the traffic is longer because the rule needs 200 ms, and a new test fixes that boundary |
| 4b7575f, cbd6ba6 | stricter |
| 632c68f | stricter for leaks, but it allowed a release after 8 s, where the old ratio could fail after two periods of 3 s. Now 6 s |
| a60e276 | yes; only waits were added. The second test no longer notices a host on which every event committed before the kill |
| 6b83e33 | the same assertions, but these tests no longer produce to a cold cluster |

### Design

The producer gap limits stood in both `log` and `operators`, and are now `ProducerGaps`. `PartitionService.appendBatch` moved to the tests. `Replica` repeated its leader check three times.
`AdminClient.getCoordinatorStatuses` stays, as the tests of two modules have no other view of the probes. No file needed a split, and the longest runs of `duplicates` are declarations and fixtures.
