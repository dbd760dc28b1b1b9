# Release notes up to 0.5.0

Each change as it was announced. Later releases have replaced some of them. The [changelog](../CHANGELOG.md) has the upgrade steps.

## 0.5.0

### Lost and repeated data

- A command, topic creation or deletion, group deletion or offset commit that its client has abandoned no longer undoes a later change.
- A deletion by topic id no longer deletes a newer topic of the same name.
- A wrong clock on a minority of the log nodes that start deletes no record, also if other nodes fail later. A size limit deletes the oldest records of the whole topic.
- An idempotent producer's retry is stored once after a slow election, among up to 500,000 producer and partition pairs of a shard, and after its topic's recreation.
- An idempotent producer that was idle for over 10 minutes loses no acknowledged batch when the log refuses it retriably.
- A group member that joins again unchanged causes no rebalance if the leader subscribes to its topics. Such rebalances made kafkajs groups repeat records in each drain. A static member that restarts with other topics gets their partitions. See also the [client defects](../docs/kafka-clients.md#client-defects).
- The loss of every copy of a shard's newest entries is detected if any heartbeat reported them.
- The import notices a truncated Kafka partition, and neither bridge trusts a deposed Kafka leader.
- A job that is submitted over HTTP can set the retention of its own outputs only.
- A forced recovery says what it loses. After `--accept-data-loss`, no new record or row takes a lost offset, so consumers skip none.
- Commands exit with 1 if they cannot write their output. `topic consume` prints every partition, also through a log node with an outdated topology.
- An export exits with the cause after the restore of a cold copy, instead of skipping the new rows at offsets that it had passed. After an accepted loss, it also exits at a row that it may have copied before, until it gets its own `--accept-data-loss`.
- A log node that joined after a restored cold copy no longer stops the cluster or replaces its topics. It is refused until its directory is empty. So is one that joined after a restored metadata backup, if a majority of every shard's replicas has recorded nothing since that backup.
- A log node is also refused if its history lacks the creation of the newest topic, or if an approval has given its topic ids to other topics and every shard has a majority without such nodes. The approval after a metadata restore ignores a refused node whose history has forked from that of every shard's majority.
- A backup whose recorded history begins after the log nodes' position deletes nothing without an approval. A directory that has missed 1,024 coordinator elections and a change of its topics joins only after half of the log nodes.
- A worker that outlives the restore of a cold copy writes no row of the abandoned history.
- Records that an import or an application sends again after an accepted loss are `expired`, instead of being emitted and counted twice. So are other late records from before the loss, in every partition of the topic. A job and its added stages read the lost events back from its unique topic, count them, and drop their copies. An added stage also gets the watermark holds that the lost records left in its job.

### Starts and restores

- No request, and no step of one job, halts a coordinator. A refused command changes nothing. A withdrawn submission takes the jobs that read its outputs with it.
- Coordinators and log nodes restart with the memory in which they ran. Commands and backups may exceed 4 MiB.
- A backup from before the restore of a cold copy deletes no newer topic, even after an earlier metadata restore. A restore gives no two log nodes one Kafka broker id. Each log node's `cluster.meta` now also has the nodes, terms and shard positions.
- A restore keeps the newer topics and jobs if an empty or stale log node starts first, and reuses no offset that an accepted loss has skipped.
- The only log node of a cluster can be replaced. For that, `node remove` accepts one of two log nodes, which leaves one copy.
- The active coordinator no longer retains a copy of the jobs and shards for each log node.
- A log node whose disk reads keep failing or hang gives up the affected leaders, and the status names it. Fetches that wait for its disk then go to the new leader.
- A new shard gets no dead log node while three others are alive.
- A restore keeps schemas, deletions of topics, drains and removals of workers and log nodes, and the writers of topics, and works after a change of the coordinators' addresses, also on the former ones.
- Hundreds of producers on hundreds of partitions no longer exhaust a worker's heap or stop a job's commits.
- `node abandon` works during a repair and after a coordinator failover, and a rebuild always ends. Replicas on a full or hung disk are rebuilt on a spare log node after 30 s.
- A recursive Avro default, an unpaired surrogate, and a schema deeper than 500 levels are refused.

### Right rows

- A stage that is removed or resized writes all rows up to the switch. All partitions switch at one watermark, also during a stage bootstrap and in a suspended or failed job. A second update keeps a running stage bootstrap.
- A job with `start_from`, an added stage, a continued backfill and a rebuild have the rows of a job that ran all along. A continuation passes the checks of a submission. In a job of 0.1.0 or 0.2.0, an added stage and a rebuild skip the records that were `malformed` for a missing window key.
- A stage that is added or resized after a backfill has read all input has rows in the live job that continues it, and a removed one can be added again. Such an update of `deduplicate.retention` expires no new event.
- For that, a job pins all retained input from the beginning of its read-back until its first row. A future `start_from` can therefore need more disk space.
- A stage that is removed during its stage bootstrap ends at the time of the update, and stalls no other stage. A stage bootstrap delays no reader of the job's other outputs, and a slow one excludes no worker. A stage that is added again has no gap after a rebuild of lost state.
- A stage that is removed during its read-back, or while it waits for another stage bootstrap, writes its rows too. It needs its own copy of the ids, and that update takes effect only after the read-back. Removing a stage whose stage bootstrap has failed always ends.
- A job that runs out of memory while a worker is missing retries every 10 s instead of failing. Excluded workers then get tasks again.
- `committed_watermark` goes back when a removed stage is added again, since that stage's rows are still missing, and a cancellation leaves it there. A job that waits for memory or a stage bootstrap blocks no other job's drain. A drain without spare slots may make a second copy wait.
- A copy of a job grows back when all slots are needed; other jobs may restart once for that. After a restart of the cluster, a job that does not fit on the first workers waits for the others.
- An added stage reports `missing_key` and `invalid_value` from the switch on. A job that loses its changelogs before its first commit continues after `--accept-data-loss`.
- `job update` applies a stated value that equals today's default; HTTP clients list such fields in `explicit_fields`. Undoing an increase of `max_out_of_orderness` takes effect at once.
- Avro scales and units of time are compared at every depth. A union's record of another name is not counted, and no id or event time takes a default. Existing jobs have these rules for records appended after the upgrade.
- From the upgrade on, jobs of 0.1.0 and 0.2.0 accept a byte order mark, absent optional fields, nested fields and all formats of time.
- Count rows decode by the schema that they name, also after an enum is extended, and with types that have no namespace. Rows that 0.4.0 committed keep their schema id.
- A schema update leaves the backlog its former schema, and an added stage reads its new fields in earlier records. A new registry URL applies to the job's topics too.
- `topic alter` removes no field of a raw Avro topic that a job reads, and a restore keeps the fields that all its readers have.
- Without a registry, a changed default is refused instead of ignored, and so is a submission that appends other fields than an earlier job of its topic. A schema with an invalid default can be extended.
- After `--accept-data-loss` on old metadata, an input topic has the schema of its running reader, or with raw Avro the shortest of its readers' schemas.
- A schema may refer to a type as `{"type": "Name"}`. A schema id that was once missing gets the same second of grace as any other.
- A reader of another job's rows has its writer's allowed lag, and an included event time is not late. A new reader keeps events from before 1970. An exception shows no id that is also a window key.
- `job run` reads a CSV cell as the type that its rule needs. `topic produce` keeps hexadecimal text, and reads pipes.
- A coordinator's wrong clock does not move `start_from: latest`, a schema update, a new `max_out_of_orderness` or the expiry of a continued backfill, does not apply the new decoding rules to stored input, and does not prolong a registry's denial of an id.
- `verify` notices a lost acknowledged record among other producers' records. It reads those blocks twice, and the load report has their offsets, up to 32 MiB for each process.
- `verify` resolves YAML aliases and fractional event times. A long hold, a partial, extended or unavailable schema or `--share` causes no false mismatch, and a difference that the log cannot decide is `INCONCLUSIVE`, with exit code 1.

### Late records and stalls

- A log node that loses large packets no longer stalls its successors' elections repeatedly.
- A busy producer that writes to only some partitions is protected during its own pauses.
- So is one with over 250 batches per second in a shard and few for each partition, however often it pauses. While it pauses often, results wait up to about 200 ms longer.
- A steady producer keeps its hold if its own pause outlasts its `request.timeout.ms`, so that it reconnects.
- The watermark waits for a producer that is at its limit of five unanswered requests, and for the records that an idempotent librdkafka producer has queued meanwhile.
- A fault of the log makes no record of short-lived producers late beside a steady one. The watermark waits for a batch that is refused for a sequence gap or a full table of producers.
- A stalled shard makes no record late in the other shards and topics that its producers write to on the same log node.
- The watermark waits up to 100 ms for a busy sticky producer that pauses, and for an idempotent producer that starts just before a failover. An import waits for the producers of a silent Kafka leader, also after it has returned, or if it is silent when the import starts. A crashed Kafka leader stops its results for about 35 s instead of over 70 s.
- After a leader change, busy sticky producers no longer keep results 2.5 s behind for minutes.
- A backlog gets at most one log node excluded as slow. The log events of old segments no longer stay on the heap.
- No record is late because a drained host reboots, a removed node's host shuts down, all log nodes restart in new network namespaces (Linux 5.14 or later), a leader is cut off, or a follower of the imported Kafka cluster crashes.
- While a log node is silent, producers and consumers get one retriable error that makes them refresh their metadata.
- While a log host is down, a pause or restart of another node stalls results for about 3 s instead of 75 s. One broken link between log nodes stalls nothing, and a leader that reaches no majority is replaced.
- A log node that is cut off disconnects its clients, and reports no outdated end offset. A job's only worker is replaced if it cannot reach the log.
- An `every_window` job with many keys no longer restarts without end after an outage of the log, or at the end of a backfill.
- A new reader of an output whose `event_time` is neither its writer's nor `window_end` allows its own `max_out_of_orderness`. Its rows are later by as much, 500 ms by default.
- A suspended job's fault hold ends after the resume, even if retention has deleted the report of the fault's end.

### Memory, disks, access and reports

- Above about 400 topics, a short pause of a log node no longer starts a lasting outage. Creating topics in succession is not reported as a `LOG_OUTAGE`.
- A change is no longer refused with "already exists" or "does not exist" because of another that never commits. Such a refusal now waits for one commit, and so does the plan of an update.
- A job's `rows_after_ms`, which `verify` reads, lists a stage that was added or resized right after a backfill's continuation.
- A log node that leads many shards no longer runs out of memory when their followers stall. Once a follower has 32 MiB of its entries unsynced, it limits each shard's window to 1 MiB.
- `restart_count` and `job_restarts_total` no longer fall when `replicas` goes from 2 to 1. A restart's cause no longer calls a log node a worker.
- An exception in a job's task restarts that job, and fails it if it recurs without progress. It no longer halts the worker.
- A stopped job's memory is free. A full worker fails the job that grew, and rows of one time that do not fit fail their job instead of the worker. A job that lost workers waits for them instead of failing.
- Lookups by time, concurrent fetches and large listings no longer exhaust a log node's memory. A small `fetch.max.bytes` starves no partition.
- Disk space is refused only to the topic or job that uses it up. A job waits for space, and never writes into the reserve.
- The rebuild of a lost log node, or `node remove`, no longer fills the other nodes' disks.
- aiokafka retries when a disk is full: below Produce version 8, the error is now `NOT_LEADER_OR_FOLLOWER`.
- A librdkafka consumer whose session ends on a silent node has its last commit accepted, and joins again at once. A static one no longer ends as fenced.
- A log node's own pause no longer expires the members of its consumer groups.
- Dead group members expire whatever the topology does. `OffsetFetch` needs the topic's permission. Idle HTTP connections cannot lock the admin out.
- A [revocation list](../docs/security.md#revocation) in the CA file is no longer ignored.
- An Avro schema whose types refer to each other ends no worker, and a deeply nested datum fails no job. Thousands of distinct missing schema ids delay a job by seconds instead of minutes.
- A registry's response is limited to 8 MiB and ends at its timeout. A schema beyond the [limits](../docs/schema-registry.md) makes its records `malformed`. A job's status no longer quotes a server that is no registry, and its URL cannot name a link-local host.
- `load` and `verify` apply a revocation list in their PEM trust store. `verify` waits at most 30 s for a registry's response, including its body.
- Describing a group while its node is silent no longer expires its members. Dead members of a group that is only described stay for 60 s after a failover.
- An export's position has the replicas of its target, and an export reports its loss or rollback, also after a restart. A bridge finds new log nodes, after a timeout of 10 s.
- A forgotten producer's batch no longer overtakes an oversized or corrupt one. For 5 minutes after an invalid batch, the shard's forgotten producers take one retry.
- A coordinator that most nodes cannot reach hands over again within seconds if a drain makes it active. Transfers rotate through all coordinators, and may take about 2 s longer if the next one has just fallen silent.
- Bridges wait for coordinators and for DNS. The export accepts rows with future window ends, and ends with the cause if Kafka refuses a record for good.
- A job that fits is no longer refused for slots just after the active coordinator has hung.
- `node drain` of the active coordinator repeats the transfer. `/metrics` works after a job's name is reused, and status no longer reports false delays or disk forecasts.

### What the fixes cost

At 500,000 events/s, the main job differs less from 0.4.0 than its runs do from each other. Three alternating runs of `benchmarks/run --seconds 60 --warm-up 15` on one virtual machine with 32 cores were all exact:

| | 0.4.0 | 0.5.0 |
|---|---|---|
| P99 latency, ms | 321, 175, 121 | 206, 216, 252 |
| worker CPU, µs per event | 5.30, 4.93, 4.73 | 4.66, 4.48, 4.69 |

In another series, during which the virtual machine lacked CPU, P99 was 416, 188 and 961 ms for 0.4.0, and 2,175, 401 and 154 ms for 0.5.0.

| fix | cost |
|---|---|
| abandoned requests | a command or topic change takes one more round trip. A topic or group change waits 750 ms and for a TCP acknowledgement if its subject was changed from elsewhere since its connection was opened. So does a connection's first change after a coordinator failover |
| accepted losses | the shard's offsets jump by over 100 billion, which inflates the lag that Kafka tools show for a consumer before the gap. Source checkpoints have format version 6, which adds a backfill's highest event time. Each loss of input adds 17 bytes to a job's checkpoint of each partition, and a copy of its watermark state if the partition has lost input. Larger checkpoints are renewed less often, so a restart replays more. A rebuild or an added stage whose read-back begins before it also reads the job's unique rows up to it |
| many topics | a log node syncs at most 64 files at a time. With 1,000 topics, a shard without a batch or a job stores a fault 6 s or more after it |
| slow stage bootstraps | a stage bootstrap that hangs while its job runs restarts after 60 s instead of 3 to 15 s |
| jobs of 0.2.0 | a stage bootstrap or rebuild decodes that release's input twice |
| `start_from: latest` | the submission waits until a log node has a confirmed clock |
| schema updates and upgrades | a new schema for a job with a registry, a new `max_out_of_orderness`, the continuation of a backfill whose highest event time is unknown, and a job's first start after the upgrade, wait for that clock too |
| end offsets | `ListOffsets` syncs one entry for each shard |
| unchanged group joins | a rebalance that an unchanged leader requests takes two more round trips. A change of a topic that the leader subscribes to may wait for its metadata refresh, even if a follower detects it first. A static member that restarts with other topics causes a rebalance |
| idempotent retries | a real sequence gap is reported one retry later. For 5 minutes after a fault, a forgotten producer's first batch in each partition takes one retry, for which results wait. A segment begins with up to 14 MB of producer state instead of 6.7, and a shard admits 100,000 new producers in 10 minutes |
| clocks | after a start, no shard serves until most log nodes agree on the time, or all with data have answered. With half or more down and not removed, appends and watermarks wait until the coordinator's clock or a batch's timestamp agrees, and retention counts only the time since the start. A node that starts with a wrong clock may lag its peers by up to 250 ms until one answers promptly |
| many producers | with 600, a restart replays up to 32 epochs more instead of 2 |
| switches | removing a stage that lags stalls the others until it has written its rows. An update of a failed job first runs the former file up to the switch. A stage that is added to a suspended job pins all retained input until the resume |
| starts in the middle of the input | they read back one more `retention`. If that has a restamped copy of an id, or begins in a backlog, they read all retained input, and so does a rebuild |
| schema ids | a stream of records with a missing id delays results by 1 to 2 s. Distinct missing ids fill the 16 MiB of job definitions sooner. An update that extends an enum in count rows waits for the registry |
| readers of count rows | with an `event_time` other than `window_end`, their rows come one slide of the writer later |
| new readers of an output | with an `event_time` that is neither the writer's nor `window_end`, their rows come `max_out_of_orderness` later. They hold all events from before 1970 until the first later row |
| added stages | records of a former schema that lacks a new field are decoded twice. If they precede the upgrade, the stage starts after them, and its coverage says so |
| `verify --share` | each share of a count topic deduplicates all ids, at about 27 bytes for each retained one |
| `verify --job-status` | if a count topic of a continued backfill has been deleted, it may check only the live rows of another stage |
| closes after a pause | a steady producer that closes after over 500 ms of silence holds results like one that has crashed, for the rest of `producer_timeout` |
| request limit | results wait for such a producer's next request: the rest of a commit, and up to 50 ms more. While an idempotent librdkafka producer stays at its limit, its topic's results wait for 100 ms plus two to three times as long as its batches do, up to `retry_timeout`, and its leaders sync more often |
| stalled shards | a topic waits for the stall of another topic's shard while one producer's connection serves both and is blocked |
| new producers | for 10 to 60 s after a producer has started later than the others, a fault's hold lasts its full time even if all producers are steady |
| sticky producers | results wait up to 100 ms whenever a busy one moves to another shard, so always if there are many. A leader change may cost each connection one more retry |
| too many producers | results trail by the age of the oldest refused batch, up to 5.5 minutes |
| imports | a silent Kafka leader, or a deposed one that still claims to lead, stops results for 75 s. After any outage, the wait for producers is longer by its length, up to 32 s |
| exclusions | during a backlog, a second slow log node keeps its leaders |
| host reboots | results wait 75 s if a host stops within 5 minutes of leading an input shard, unless all producers are steady. They also wait 75 s instead of 12 s when all log containers are recreated |
| disk space | a job waits unless its next append, usually up to 1 MiB, fits above the reserve once for each log node and once more |
| rebuilds | a shard keeps two copies while no other log node has space for a third |
| replica moves | two voters return to one only if that one is healthy. If the new node is down and the old one has restarted, the shard waits for the new one |
| stalled followers | once a follower has 32 MiB of a log node's entries unsynced, each shard that the node leads waits at 1 MiB. The effect on throughput was not measured |
| abandoned histories | a log node that was named in `--missing-nodes`, or that joined after a restored backup, may be refused until its directory is empty. An approval may have to wait until 5 s into a coordinator's term instead of 2.5 s |
| old log directories | one that has missed 1,024 coordinator elections and a change of its topics cannot join while most log nodes are down. If all are that far behind a restored backup with at least twice as many log nodes, all are refused, and another backup is needed |
| refusals and update plans | each waits for one metadata commit |
| admission after a failover | an idle node leaves a silent coordinator after 2 s instead of 2 to 3 s |
| fetches | at most 7 disk reads are in flight for each, instead of 32 |
| consumer groups | a dead member expires later by the length of its log node's pauses |
| a coordinator's failing disk | after repeated failures, it returns up to 5 minutes after the repair, unless it is restarted or the others lose their leader |
| imports | progress waits while an in-sync replica of the source is silent. A start waits 75 s if another replica is silent or, before Kafka 4.0, down |
| exports | each has a consumer group, with up to one offset commit per second. A start, a takeover or a retry waits while that group is unavailable, as without a coordinator |
| `every_window` stages | in a backfill or after a gap in the input, their rows may trail the other topics' rows. In a longer sparse backlog, a backfill waits for them, and a live job catches up more slowly |

## 0.4.0

### Right answers

- An event time that is ahead of a producer's others no longer ends the hold on its backlog.
- A record that reaches a log node's socket in time is on time, however briefly the log is delayed.
- The watermark also waits for clients that a power loss of all log hosts blocked, for a retry that goes to a silent node, and for slow producers that learn late of a leader's end.
  After such an end, the results of producers that are not steady trail by up to 2.5 s for 10 s.
- A crash of a log node just after a slow commit makes no queued record late, and a restart of log nodes no longer ends the wait for clients of a host that lost power.
- The watermark waits for clients of a killed leader whose host loses power before it has a successor.
- A slow cold start extends the wait for a new topic's producers. Steady and prompt ones end it after 0.5 s.
- Java producers that keep running through an upgrade from 0.2.0 or earlier no longer block for `delivery.timeout.ms`.

### Speed

- `job run` uses all cores and bounded memory, and reads pipes. It sorts in the temporary directory.
- All output topics drain a backlog together, and a restart shows its first rows sooner.
- Log leaders move less often, and a refusal names the new leader (KIP-951). A log node is excluded after 12 s at 25 ms or 1.5 s at 200 ms, and a worker after 12 s at 50 ms or 3 s at 200 ms.
- While a log node has live traffic, consumers that are seconds behind share 64 MiB/s plus twice its append rate.
- Nodes back off from an overloaded coordinator, and a new one no longer takes a node that reconnects for lost.
- Workers use less CPU for each barrier, and distinct counts, minimums and maximums less for each event.

### Updates, bridges and the registry

- An added stage whose stage bootstrap exceeds the memory limit waits, and `job status` says so. It used to continue after a gap.
- After `--accept-data-loss` on an input shard, every new record is counted or reported, and a backfill ends before the lost offsets. The approval also works for a topic that a chained job reads.
- A coordinator's wrong clock no longer moves the start of an updated `max_out_of_orderness`, which could repeat an exception row. A stage that is added to a failed job uses the job's updated settings.
- `verify --job-status FILE` checks a job across its updates, and a job that reads another's output. `job status --json` has the new field `history`.
- After `--accept-data-loss` for old metadata, a job whose output schema was not yet registered no longer crashes the coordinators.
- Produce versions 0 to 2 are served.
- With a registry, a record in a union is matched by its unqualified name, and no branch of a top-level union can default the id or the event time.
- `bridge import` advances the watermark of a busy topic every 10 ms.

### Other changes

- The [settings for short stalls](../docs/kafka-clients.md#short-stalls) have a reconnect backoff of 250 ms for Java. With the former 100 ms, a producer without keys could wait for a silent node until it returned.
- `verify` counts the measured stalls of a client as its own delay, and `--late-records` lists each late record with its cause.
- `verify --no-input-floor` does not consume the input.
- A local cluster keeps its temporary files in `DIR/tmp`, and `cluster status` prints one line for shards with the same problem.
- Source checkpoints have format version 5.

### `job run` and rules

- `job run` uses all cores and bounded memory: 10M rows take about 6 s and 0.8 GB on four cores, instead of 100 s and 8 GiB. A large input needs
  [temporary disk space](../docs/job-file.md#running-a-job-over-a-file), in `--temp-dir` or `$TMPDIR`.
- For an input above 4 MiB, rows with equal times are no longer in the order of the input. A JSON job's unique rows keep the spelling of their numbers and strings.
- `job run` reads pipes, and `job run` and `topic produce` read every member of gzip data from a pipe.
- Distinct counts, minimums and maximums take less CPU time. A distinct count takes less memory if most values are new, and about 35 bytes more for each repeated one.

### Many workers on one host

- A barrier costs less CPU. `cluster start` pins the workers of a crowded host to pairs of CPUs, and 150 of them have 60 ms between barriers and 200 ms between commits.
- A node logs why its event loop stood still for over 0.8 s. An overloaded job's incident names its slowest step instead of a steady producer.

## 0.3.0

### Rules

- A window stage can have [exact sums, minimums, maximums and distinct counts](../docs/job-file.md#aggregates), SQL conditions on events (`where`) and on rows (`having`), a composite key,
  and one row for each event with chosen fields (`include`). A value that such a stage cannot use gives an exception row with the `reason` `invalid_value`.
- Ids, keys, times and values can be nested fields, in Avro and JSON.

### Time and watermarks

- After a crash, pause, partition, drain, restart, full disk or cold start of the log, the watermark waits for the retries and the backlog of any stock producer.
  The new fields `source.retry_timeout` and `source.reconnect_timeout` set the waits. Stored input keeps the rules of its release.
- `source.event_time` is optional. A job without it uses the append time, and has no late records.
- `job status` and the metrics say what holds the watermark and since when, and which `max_out_of_orderness` would have covered the late events.
- Log nodes delay Metadata responses during a failover, and close their client connections after a network partition, so that clients retry sooner.

### Schemas and updates

- `source.schema_registry` reads and writes [Confluent's wire format](../docs/schema-registry.md), with Avro schema resolution, basic authentication and TLS.
- `job update` [changes](../docs/job-changes.md#updates) `deduplicate.retention`, `max_out_of_orderness` and window sizes, and continues a finished backfill as a live job.
- A job can [read another job's output](../docs/semantics.md#reading-another-jobs-output).

### Damage and loss

- Coordinators repair a damaged metadata log from each other's copies, or wait and say why. Empty directories and those of other clusters no longer complete or replace the intact ones.
- Coordinators whose metadata is older than the log wait, instead of deleting topics and repeating rows. Shards wait if all replicas end before a position that the coordinators recorded.
- `cluster force-recovery --accept-data-loss` ends these waits too. It and `node abandon` print the losses and the affected jobs, and no job skips the offsets that new records refill.
- `cluster status` has `waiting_for`, `warnings` and `last_data_loss`, and each shard has `waits_for`. `cluster start` exits with 1 if the cluster waits for lost data, and leaves its nodes running.
- A copy of a cluster on other addresses no longer reaches the original, and an empty log node no longer locks out an intact one with its id.
- New commands: `cluster backup`, `cluster restore` and `cluster accept-coordinators`, which moves or adds coordinators. `cluster start` can raise `--coordinators`, and starts a copy with another `--base-port`.
- A follower that was delayed inside a Raft append could overwrite an entry that it had acknowledged to a later leader.
- A missing or damaged segment is repaired from the other replicas, and only its readers wait. Consumers used to skip its records. Damage in the open segment is repaired before anything is truncated.
- A shard waits if a majority of its replicas is empty. A batch whose fsync failed is no longer served or acknowledged from the page cache.
- A new or returning replica acknowledges entries once it has the newest segment, and copies the older ones in the background. Scrubbing reaches every segment and index.
- A deposed leader, a topic that was deleted and created again, or a late retry after a failover no longer causes `OUT_OF_ORDER_SEQUENCE_NUMBER` for a correct batch.
- A shard with over 1,024 (producer, partition) pairs forgets an idempotent producer after 10 idle minutes, not 7 days. Keep the producers' delivery timeout below that; the defaults are.
- A replica counts as healthy in `cluster status`, drains and removals only if it has synced what its leader committed.
- A replaced replica keeps its data until its replacement is complete. A drained log node is not replaced while it is down.
- A node file may set `zone`. Replicas and standby copies go to different zones, and existing replicas move.
- A new log node takes its share of the existing replicas.
- After `node abandon` of two of a shard's log nodes, the shard recovers on spare nodes.

### Retention and disk space

- Each topic's retention applies to that topic alone, batch by batch. Expired records and deleted topics leave the disks, also in an idle shard.
- A job file sets the retention of its outputs with `output_retention` and `output_retention_bytes`.
- When space runs short, only the topic that fills the disk is refused. Status, the web page, the metric `node_disk_remaining_seconds` and two alerts say how long a disk lasts.
- A step of the clocks of running log nodes no longer deletes records or drops events. It is adopted only if it lasts and the producers share it.

### Jobs

- `replicas: 2` runs [two copies](../docs/job-file.md#two-copies) of a job on separate workers, so that a failed worker, a drain or a change of parallelism stops only one copy. `job status` has `copies`.
- Rows are visible as soon as their own shard has synced them, and no longer wait for other shards or for the coordinators. `committed_watermark` follows about 150 ms behind.
- Each output record has its own timestamp: its effective time, or its `window_end`. It used to have that of its batch's last row.
- The record counts in `job status` and the metrics are totals for the job. They no longer return to 0 at a restart.
- The step latencies of `job status` no longer have `fetch` and `consensus`, for which no row waits. `epoch_interval_ms` is rounded up to a multiple of 10 ms.
- A submission starts at its full parallelism, or fails and leaves nothing behind. If the client cannot tell which, its message says that the outcome is unknown.
  A refusal no longer waits for log nodes, or for workers to find a new active coordinator.
- A worker's failure no longer shrinks a later job to keep an earlier one at its full parallelism.
- The HTTP API refuses another command with a used `request_id`, instead of answering 200 without carrying it out.
- The first rows of a job with `start_from`, and of a stage that an update adds, are complete. Where input is deleted, `job submit`, `job update` and `job status` say which rows are affected.
- `job update` prints its changes and has `--dry-run`. A removed stage that is added again continues in its topic, so the previous file undoes an update.
- A backfill accepts records in any order, and gives the rows of `job run`. One that an earlier release began keeps its rule; submit it again if its input is unsorted.
- The late count in `job status` and the metrics no longer includes dropped copies.
- A backlog stays in the log while the watermark is held, and memory budgets count decompressed bytes. Both cases made jobs `FAILED` or ended workers.
- An idle job sends 4 barriers and commits 2 epochs a second, so its `committed_watermark` is up to 1.3 s old. Rows are not delayed.
- [Exclusions](../docs/coordinator.md#slow-nodes) have fewer rules, and all last at least 30 s. A worker with slow operators loses its tasks after 2 s, not 10 to 20 s.

### Input values and clients

- `bridge import` and `bridge export` copy topics from and to Apache Kafka exactly once, with TLS and SASL. The watermark follows the import's progress, so its outage only delays results.
  `source.mode: bridged` does the same for history, and for tools such as Kafka Connect. See [bridges](../docs/bridge.md).
- An Avro schema can gain optional fields at its end, with `topic alter --schema` or `job update`. `topic alter` refuses a schema that a job cannot read.
- A job whose schema orders its fields unlike the topic's declared one finds them by name.
- An Avro `uuid` string is one key in any case. Times such as `2026-03-02 09:00:00 UTC`, and JSON after a byte order mark, are valid.
- `topic produce` chooses the union branch that keeps a value, and `topic consume` prints JSON numbers as they were written.
- `job run` and `topic produce` read gzip and name other binary formats. `job run` keeps spaces in quoted CSV cells, refuses a key column that has both `1001` and `1001.0`
  and times such as `20260302090000`, and exits with 1 and advice if its input exceeds the heap.
- More than 1,000 consumer groups can commit offsets.
- The Kafka endpoint serves the API versions of Kafka 4.2, topic ids, static membership, ListGroups, DeleteGroups and DescribeCluster. aiokafka's groups and kafka-python's admin client work.
- A consumer group keeps all its members' assignors when a topic is created or a log node fails. Describing a group without members or offsets reports that it does not exist, as in Kafka.
- Addresses may be IPv6 literals, such as `[::1]:9092`.
- zstd and snappy work with a `noexec` temporary directory. lz4-java is 1.11.1 and snappy-java 1.1.10.10.

### Deployment

- Node files take `listen_address`, `kafka_address`, `health_address` (for `/live` and `/ready`) and `${NAME}` for environment variables. `deploy/` has a
  container file, [Kubernetes manifests](../docs/kubernetes.md) and a Prometheus configuration for TLS.
- A certificate can be [limited to topics and groups](../docs/security.md#roles), as in `OU=consume:card-counts`. The new role `monitor` reads only status and metrics.
- The metric `gangway_certificate_expiry_timestamp_seconds` and an example alert warn before a node's certificate expires.
- A node starts on a data directory that it may write but does not own, and follows a peer's new IP address within seconds.
- The release archive has no dead links.

### Monitoring

- The web page, `job status`, `job list`, `/metrics` and the coordinator's log say whether results are on time, and otherwise for how long and why.
- Latencies cover the last 10 s and are unknown during a stall. `slowest_worker` is null unless one worker is clearly slower than the others.
- The totals of a job's records are also shown while it has no tasks.
- The history lists delays, log outages, lost log nodes and coordinator failovers. Planned restarts no longer displace failures.
- The page keeps the focus, selections and clicks when it refreshes, shows long names in full, and reports an unknown `?job=`. It follows a coordinator failover by itself.

### Tools

- `load --fleet` sends the load of 200 ordinary producers, and `tools/librdkafka-load` the same through librdkafka. `load --report` also writes a send record.
- `verify` reports the rows that differ from the plain recount, the cause of each late record, and the input floor. `tools/fault-matrix` runs one load through one fault.
- The benchmark switches `gangway.combineCounts`, `gangway.maxCellSize` and `gangway.slowKeyGroup` are removed, with the suites `routing` and `hot-key-layers`.

## 0.2.0

Changes that a client can see:

- The `detail` of a `late` row is shorter, as in `event_time is 12 ms late`. The event time is the row's `watermark` minus that number.
- A regular producer with few records stays active when a log node delays them.
- The watermark no longer waits through the gaps of a sparse producer, such as one of four that spread 50,000 events/s
  over 150 partitions. Such a producer is now active unless it pauses about once a second or more, so its pauses and log failovers delay results instead of making
  its records late. With 15,000 to
  20,000 events/s there, or a fast sticky partitioner and few partitions, that adds about 30 ms of latency.
- Rows are visible one round of replication sooner. Just after a log failover, an output partition's end offset can briefly be below rows that a consumer
  has read; their offsets stay valid.
- A further outage of the log suspends `failover_timeout` instead of restarting it, so a producer that never returns delays results only once.
- An idempotent producer that was idle for 7 days continues without an error.
- `job run` warns about an input without data rows, and errors in a node's file name the right line.
- `cluster start` and `cluster start-node` restart a node that has been sent SIGKILL but has not exited yet.

Faults:

- Shard leaders move off a slow log node within about 1.5 s, and tasks off a slow worker within about 3 s. Neither returns while the node answers more
  slowly than its peers. Exclusions survive a coordinator failover.
- The first epochs after a restart or a stall are small, so rows resume sooner.
- A killed or partitioned host, or a broken link between two hosts, causes one restart.
- A log node is not excluded for its followers' delay, and has higher delay limits while a job drains a backlog.
- A pause of all workers moves no coordinator leadership. Hosts that fail together with the active coordinator are replaced about 1 s sooner. The
  coordinator's messages have version 3.
- A replay gives a record the same class after retention has deleted the log events before it, such as an outage.
- Coordinators sync the directory of their Raft log, so committed metadata survives a power loss on any POSIX file system.

Speed and memory:

- Groups of more than 16 members shuffle through one relay per cell, with an eighth of the frames at 150 workers. `-Dgangway.maxCellSize` replaces the
  benchmark switch `-Dgangway.gridColumnCount`.
- The messages of every epoch have a binary encoding, and idle workers send fewer heartbeats. Epochs are longer if many workers share a host.
- The late events of a hot key take memory per slide, not per event, so a producer that falls behind no longer exhausts that key's worker.
- The jobs of a data loop share its time fairly, so a job that drains a backlog delays the others less.
- Standby copies in large groups take half as much memory and almost no CPU time. The memory limit includes pooled buffers, and small heaps reserve
  48 MiB instead of 72.
- Log nodes reuse the files of deleted segments, sync less often under load, flush an epoch's appends together, and warm up their code at startup.
- Workers warm up their code on synthetic events, and the other nodes compile theirs sooner, so a new cluster has a lower latency in its first seconds under load.
- Workers take the page faults of a growing heap outside garbage collection pauses.

The log's files, source checkpoints and the messages between workers and log nodes have version 3, and the coordinators' data has format version 2.
