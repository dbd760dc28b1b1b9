# Journal

Each entry records a problem, what was tried, and what failed. It describes the code at the time of writing, with the class names of that time.
The [manual](../README.md) describes the present.

| directory | content |
|---|---|
| [decisions/](#decisions) | one design decision in each file |
| [measurements/](#measurements) | benchmark runs, promise checks and reviews |
| [bugs/](#bugs) | each bug's cause, by subject |
| [release-notes.md](release-notes.md) | every change up to release 0.5.0 |

## Decisions

### Execution and state

- [00-failure-in-a-group](decisions/00-failure-in-a-group.md): A task group fails as a unit, as in other engines with a pipelined shuffle, so its restart is made cheap.
- [epoch-is-a-watermark](decisions/epoch-is-a-watermark.md): An epoch is a watermark, which needs no aligned barriers and no snapshot of held records.
- [positions](decisions/positions.md): Each output partition stores a position and accepts a range only there, so no row waits for a commit.
- [publish-before-commit](decisions/publish-before-commit.md): Rows stayed invisible until their epoch committed. **Superseded** by [positions](decisions/positions.md).
- [epoch-length](decisions/epoch-length.md): The epoch interval grew from 10 ms at 16 members to 25 ms at 150, and stretched under load. **Partly superseded** by [positions](decisions/positions.md): rows no longer wait for an epoch.
- [epoch-cost](decisions/epoch-cost.md): An epoch's cost on a worker is mostly cache misses after each wake-up; what reduced it. **Partly superseded** by [message-cost](decisions/message-cost.md): pinning, rejected here, was adopted.
- [message-cost](decisions/message-cost.md): `cluster start` pins each worker of a crowded host to a pair of CPUs.
- [member-cost](decisions/member-cost.md): A barrier costs a member 1.1 ms of cache misses. Fewer wake-ups, compiler options, readers, and why standbys stay indexed.
- [shuffle-routing](decisions/shuffle-routing.md): A mesh up to 16 members, and relays in cells above that; a grid was tried first.
- [shuffle-detours](decisions/shuffle-detours.md): A late connection's frames are duplicated through a third host; acknowledgements ride on the reverse traffic.
- [starved-relays](decisions/starved-relays.md): One rare restart takes readers and relays off hosts with steal; key groups stay.
- [fast-leaders](decisions/fast-leaders.md): Shards move to the replica with the lowest tail delay, within about a second.
- [move-costs](decisions/move-costs.md): A move for speed that stalls rows waits until the slow leader has cost as much; where a free move's time goes.
- [paying-restarts](decisions/paying-restarts.md): Spare slots keep tasks off hosts with steal, and no restart only evens out an idle job.
- [hot-keys](decisions/hot-keys.md): Counts are combined before the second shuffle, and a lagging window key group delays no commit.
- [held-records](decisions/held-records.md): Records wait for the watermark in time buckets, and are copied once. **Partly superseded** by [large-steps](decisions/large-steps.md): deduplication sorts the records of each millisecond. [event-path](decisions/event-path.md) replaced the buckets.
- [deferred-input](decisions/deferred-input.md): Beyond a budget, a source scans held input and leaves it in the log.
- [large-steps](decisions/large-steps.md): A step that exceeds the memory limit is divided by one canonical order.
- [state-tables](decisions/state-tables.md): State is time-ordered entry logs with hash indexes. **Partly superseded** by [operator-cpu](decisions/operator-cpu.md): `CountTable` and the restore of ids were replaced.
- [operator-cpu](decisions/operator-cpu.md): The changes that cut the operators' CPU time by 23%, and those that did not. **Partly superseded** by [window-state](decisions/window-state.md): entries hold keys again.
- [window-state](decisions/window-state.md): Window counts are in hash slots, and entries are copies of changelog batches. It gained less than its prototype.
- [event-path](decisions/event-path.md): One store of held records for each stage, an id index without rebuilds, and why the path to a unique row still takes three to four times its floor.
- [worker-cpu](decisions/worker-cpu.md): Profiles of real workers at four rates, the cost of a page, the stalls of deduplication, tables that grow without garbage, and why the CPU targets are missed.
- [operator-batches](decisions/operator-batches.md): Expiry by address, joined changelog batches, bulk restores of ids, and why columns from decoding to rows were not built.
- [memory-accounting](decisions/memory-accounting.md): A tree of accounts per data loop counts memory at each allocation.
- [job-isolation](decisions/job-isolation.md): Scheduling keeps one job's backlog from delaying another on the same data loop.
- [idle-jobs](decisions/idle-jobs.md): An idle job makes long fetches, and the coordinator wakes its members.
- [window-rules](decisions/window-rules.md): `JobPlan` alone connects stages, and window stages have rules and aggregates.
- [fraud-rules](decisions/fraud-rules.md): Expressions are exact fractions, and an event is compared with the events before its millisecond.
- [corrections](decisions/corrections.md): Rows stay final, and a corrections topic makes them exact after late records.
- [correction-cost](decisions/correction-cost.md): A run reads only the edges of its windows, and keeps them for the next one.
- [corrections-checks](decisions/corrections-checks.md): The life of the corrections topic, and the checks that share no code with the engine.
- [lookups](decisions/lookups.md): Lookups read the owner's window state, and stay exact and in order through restarts and updates.

### Recovery and placement

- [recovery](decisions/recovery.md): Standbys, scattered over the members, bound the restore after a failure.
- [bounded-snapshots](decisions/bounded-snapshots.md): Snapshots, the read-ahead and replays stay within a budget, and a snapshot that saves little is not written.
- [loop-budget](decisions/loop-budget.md): The jobs of a data loop share one spill budget, and reserve bytes for restores and runs from parts of it that last one attempt.
- [long-state](decisions/long-state.md): Old ids and window entries move to the log, as a cache of the changelog that needs no commit.
- [standby-state](decisions/standby-state.md): A small standby stores entries only, and builds its index when it takes over.
- [overlap](decisions/overlap.md): Before a planned restart, the next attempt's sources and shuffle run beside the old one from an agreed watermark on.
- [suspended-state](decisions/suspended-state.md): Workers keep a suspended job's state; a restore is limited by the slowest host and by new JVMs.
- [restart-path](decisions/restart-path.md): What shortened the phases of a restart.
- [two-copies](decisions/two-copies.md): With `replicas: 2`, a second job record runs the same definition and writes the same rows.
- [placement](decisions/placement.md): A lost member's key groups are scattered, and a planned move balances them later.
- [backlog](decisions/backlog.md): What limits the drain of a backlog and the first commit after a restart.
- [admission](decisions/admission.md): A submission starts whole or leaves nothing.
- [failure-detection](decisions/failure-detection.md): Adaptive timeouts find a silent node, and the members' waits show whom to blame. **Partly superseded** by [fewer-heuristics](decisions/fewer-heuristics.md): several rules were merged or removed.
- [slow-nodes](decisions/slow-nodes.md): The rules of release 0.2.0 for nodes that are slow but alive. **Superseded** by [fewer-heuristics](decisions/fewer-heuristics.md).
- [fewer-heuristics](decisions/fewer-heuristics.md): Two detectors decide on exclusions: one from probes, one from the members' waits.
- [broken-paths](decisions/broken-paths.md): Workers check both ends of a broken path against others, and the evidence outlives the restart.
- [drain-rate](decisions/drain-rate.md): A backlog has few barriers, fetches in advance, and windows that cover a slow host.
- [drains](decisions/drains.md): A backlog that shrinks fast enough defers exclusions for slowness and optional moves.
- [saturation-and-failure](decisions/saturation-and-failure.md): Handshakes and throughput tell a failed node or path from a saturated one, where a delay cannot.
- [restart-critical-path](decisions/restart-critical-path.md): A trace of each member in a restart, and the steps that left its path.
- [timeliness](decisions/timeliness.md): Status derives a verdict from the watermark's lag, and stores delays and outages.
- [status-warnings](decisions/status-warnings.md): What is wrong besides a delay goes into new lists, so the verdict keeps its meaning.

### Watermarks and late records

- [active-producers](decisions/active-producers.md): In release 0.2.0, only active producers held the watermark. **Superseded** by [watermark-holds](decisions/watermark-holds.md) and [deleting-legacy-rules](decisions/deleting-legacy-rules.md).
- [watermark-holds](decisions/watermark-holds.md): The log reports faults, and each one holds the watermark while producers may still retry.
- [watermark-resets](decisions/watermark-resets.md): Reset points bound the watermark's memory, so that every reading of the input gives the same effective times; and where `latest` starts.
- [producer-position](decisions/producer-position.md): A producer's position ignores outliers of event time on both sides.
- [read-clock](decisions/read-clock.md): The watermark does not pass the time up to which the leader has read its sockets.
- [tail-latency](decisions/tail-latency.md): What the slowest 1% of rows wait for, and what was taken off that path.
- [slow-syncs](decisions/slow-syncs.md): Why slow syncs reached the rows three times as long, and the flush that waits for blocked producers.
- [redirect](decisions/redirect.md): Live log nodes redirect clients away from a silent host.
- [java-timeout-checks](decisions/java-timeout-checks.md): A Java producer waits until it has noticed its request timeout.
- [evidence-by-node](decisions/evidence-by-node.md): A hold lasts only while a producer can still be waiting for that node.
- [monotonic-holds](decisions/monotonic-holds.md): Timestamps and wall clocks cannot shorten a hold, and closed connections hold too.
- [clock-steps](decisions/clock-steps.md): The log's clock adopts a step only after 10 s, and retention does not count it.
- [late-record-classes](decisions/late-record-classes.md): A late record is a bug if some node had evidence in time, and otherwise a limit.
- [late-record-attempts](decisions/late-record-attempts.md): Prototypes against the open late records, none of which was kept.
- [deleting-legacy-rules](decisions/deleting-legacy-rules.md): The rules of 0.1.0 and 0.2.0 are deleted, and a job that needs them gets a successor.

### Log

- [log-storage](decisions/log-storage.md): Replicas have identical segments, each of which starts with a snapshot.
- [log-replication](decisions/log-replication.md): One quorum rule for elections and commits, and everything visible is an entry.
- [log-read-budgets](decisions/log-read-budgets.md): Every read of a log node reserves its bytes from a budget of the node.
- [log-recovery](decisions/log-recovery.md): A replica distinguishes absent data from lost data, and votes once it has the tail.
- [log-group-commit](decisions/log-group-commit.md): The interval between flushes grows with their entries, up to 8 ms. Superseded for shards of jobs by one-schedule.
- [input-commit](decisions/input-commit.md): A source waits for one commit and its answer, not for round trips, blocked producers or a stalled connection.
- [one-schedule](decisions/one-schedule.md): A shard flushes once for each barrier.
- [log-disk](decisions/log-disk.md): What limits the disk, and how segment files are written.
- [disk-tail](decisions/disk-tail.md): A new segment costs one sync. Why overlapping syncs and a deferred third replica were not merged.
- [log-cpu](decisions/log-cpu.md): The changes that reduced the CPU time of a log node's loop.
- [log-bytes](decisions/log-bytes.md): The stored format stays, since headers are only 7% of the bytes.
- [log-index-budget](decisions/log-index-budget.md): Indexes and producer state are packed, and share pools in which the largest shards stop first.
- [idle-shards](decisions/idle-shards.md): A shard without activity gets one tick per second.
- [log-warm-up](decisions/log-warm-up.md): A log node compiles its data path on a scratch cluster.
- [backlog-reads](decisions/backlog-reads.md): Consumers' reads of a backlog are paced while the node has live traffic.
- [leader-changes](decisions/leader-changes.md): Changes of a shard's leader are made rare and cheap.
- [forwarding](decisions/forwarding.md): In a planned leader change, the previous leader's sockets count as the new one's, so nothing is held.
- [replica-moves](decisions/replica-moves.md): A new replica catches up before it votes; placement policy is separate from safety.
- [retention](decisions/retention.md): Each topic has its own retention in shared shards, and a full disk refuses writes instead of deleting.
- [remedies](decisions/remedies.md): An update frees a full disk or ends a refused stage without waiting for the watermark.
- [lagging-rows-space](decisions/lagging-rows-space.md): The disk budget keeps space for a job's lagging rows.
- [kafka-endpoint](decisions/kafka-endpoint.md): The endpoint validates every record; its other choices for stock clients.

### Coordinator and data loss

- [coordinator-metadata](decisions/coordinator-metadata.md): The leader decides on proposed state, and each command names its predecessor.
- [consensus-tuning](decisions/consensus-tuning.md): The Ratis settings that determine commit latency and failover time.
- [coordinator-rejoin](decisions/coordinator-rejoin.md): Every start of a coordinator is a new incarnation, with new Ratis storage. **Partly superseded** by [coordinator-damage](decisions/coordinator-damage.md): a new group starts from the union of the stored logs.
- [coordinator-damage](decisions/coordinator-damage.md): A commit record distinguishes damage from a torn write, and recovery merges the stored logs.
- [ratis-append-window](decisions/ratis-append-window.md): A lock closes the race between Ratis's check of an append and the append.
- [confirmed-metadata](decisions/confirmed-metadata.md): A shard gets no leader before a quorum of its replicas has compared its copies with the metadata.
- [log-as-witness](decisions/log-as-witness.md): Log nodes and coordinators store each other's positions, so that either detects a rollback of the other.
- [forked-histories](decisions/forked-histories.md): A restore takes a new cluster id, and the operator decides a fork.
- [lookup-windows](decisions/lookup-windows.md): A stage also has the last window before its first row, and a replaced one keeps its state until the next.
- [read-ranges](decisions/read-ranges.md): One function says which input a result needs, and one range which input a job has.
- [successors](decisions/successors.md): An accepted loss ends the job, and submits a successor with new output topics.
- [stage-definitions](decisions/stage-definitions.md): Each definition of a window stage owns a range of window ends, and an ended stage keeps correcting its rows.
- [conditional-commands](decisions/conditional-commands.md): A command is conditional on the state that its client can have seen.
- [http-api](decisions/http-api.md): Netty serves the API, and the client polls all coordinators in parallel.
- [capacity-page](decisions/capacity-page.md): Status ranks key groups and partitions by their events, and never shows a key.

### Formats, schemas and updates

- [json-decoding](decisions/json-decoding.md): `JsonScanner` validates in place, since Jackson is slower and allocates.
- [schema-changes](decisions/schema-changes.md): How a job decodes records of a changed schema, and replays them as before. **Partly superseded** by [deleting-legacy-rules](decisions/deleting-legacy-rules.md): the rules for keys of release 0.2.0 were deleted.
- [schema-registry](decisions/schema-registry.md): A job stores the registry's answers, so that a replay classifies records as before.
- [missing-schema-ids](decisions/missing-schema-ids.md): One stored range covers all missing schema ids.
- [missing-window-keys](decisions/missing-window-keys.md): A missing window key concerns only its stage.
- [operand-types](decisions/operand-types.md): An expression knows which operands are uuids, previous keys or times.
- [unusable-values](decisions/unusable-values.md): A value that a rule cannot read becomes an `invalid_value` row.
- [watermark-jumps](decisions/watermark-jumps.md): A continued backfill and its readers keep the limits of a job that was live all along.
- [updated-settings](decisions/updated-settings.md): A job keeps the former values of updated settings; continued backfills and chained jobs.

### Bridges, commands and deployment

- [kafka-bridge](decisions/kafka-bridge.md): Bridges copy each record once, with their position stored in the target.
- [parallel-bridges](decisions/parallel-bridges.md): Threads and processes share a bridge's partitions, and one priority rule decides each takeover.
- [rolling-upgrades](decisions/rolling-upgrades.md): One committed cluster version, and each value is written in the oldest version that represents it.
- [version-8](decisions/version-8.md): A changed rule applies from an append time that each job stores after the finalization.
- [export-transaction-size](decisions/export-transaction-size.md): An export's threads share a limit in bytes that follows Kafka's rate.
- [export-sequences](decisions/export-sequences.md): Sequence numbers in the exported rows reveal a lost export position.
- [job-run](decisions/job-run.md): `job run` replaces the shuffle with an external sort, on all cores and in bounded memory.
- [local-cluster](decisions/local-cluster.md): A marker on the command line identifies a node's process, and `cluster stop` sends SIGKILL.
- [deployment](decisions/deployment.md): Addresses, probes and certificates on container platforms.
- [runtime](decisions/runtime.md): Which threads do socket I/O, how Netty's loop is kept fair, and how failed syncs are handled.
- [jvm-options](decisions/jvm-options.md): The collector, compiler and start options of each kind of process.
- [page-faults](decisions/page-faults.md): A thread touches the heap in advance, so that collections have no page faults.
- [worker-warm-up](decisions/worker-warm-up.md): A worker compiles its data path on synthetic input.

### Tests and tools

- [simulation](decisions/simulation.md): One seeded simulation runs the production code of a whole cluster.
- [chaos](decisions/chaos.md): Faults in real processes come in rounds, with a wait for recovery after each.
- [verifier](decisions/verifier.md): The verifier recounts every row of a running job, independently of the engine.
- [late-record-causes](decisions/late-record-causes.md): `verify` also compares with the plain recount, and attributes each difference to late records.
- [parallel-tests](decisions/parallel-tests.md): Modules, test classes and seeds run in parallel.
- [benchmark-clients](decisions/benchmark-clients.md): How the load generator stays on schedule beside 150 workers.

## Measurements

- [audit](measurements/audit.md): Code audit.
- [baseline](measurements/baseline.md): The baseline.
- [cost-of-0.7.0-fixes](measurements/cost-of-0.7.0-fixes.md): The main job before and after the fixes of wrong answers and of the log's memory.
- [damage-check](measurements/damage-check.md): An independent check of damage, loss and upgrades.
- [design-review-0.4.0](measurements/design-review-0.4.0.md): Design review and manual after release 0.3.0.
- [feature-check](measurements/feature-check.md): Updates, bridges and the registry in the simulation.
- [final-check](measurements/final-check.md): The repeated check of the promises.
- [latency-on-hosts](measurements/latency-on-hosts.md): Where the latency goes on several hosts.
- [up-to-0.5.0](measurements/up-to-0.5.0.md): Measurements of releases 0.3.0 to 0.5.0.
- [separate-hosts-0.6.0](measurements/separate-hosts-0.6.0.md): The main job on 150 separate hosts.
- [peers](measurements/peers.md): Comparing with Flink and Kafka Streams.
- [promise-check-0.3.0](measurements/promise-check-0.3.0.md): The promise check after the redesign.
- [promise-check-0.4.0](measurements/promise-check-0.4.0.md): The promise check of release 0.4.0.
- [promise-check-0.6.0](measurements/promise-check-0.6.0.md): The promise check of release 0.6.0.
- [promise-check-0.7.0](measurements/promise-check-0.7.0.md): The checks of release 0.7.0, with every failure.
- [protocol-review](measurements/protocol-review.md): Review of what the code assumes about Kafka, Avro and the schema registry.
- [release-0.2.0-hosts](measurements/release-0.2.0-hosts.md): Measurements up to release 0.2.0: several hosts.
- [release-0.2.0-one-host](measurements/release-0.2.0-one-host.md): Measurements up to release 0.2.0: one host and peers.
- [release-0.2.0-operators](measurements/release-0.2.0-operators.md): Measurements up to release 0.2.0: the operators.
- [weeks](measurements/weeks.md): Soak runs of release 0.6.0, and the counters that could overflow.
- [drain](measurements/drain.md): Where the time goes in a drain on 150 workers.
- [where-the-time-goes](measurements/where-the-time-goes.md): Each phase of a barrier on 150 hosts, beside its limit.
- [disk-tail](measurements/disk-tail.md): Where the slowest rows wait with the log on a throttled disk.
- [full-size-0.7.0](measurements/full-size-0.7.0.md): Latency, drains and faults on 45 hosts, before and after the speed work.
- [release-0.2.0-soak](measurements/release-0.2.0-soak.md): Measurements up to release 0.2.0: soak runs.
- [one-host-0.7.0](measurements/one-host-0.7.0.md): Latency and CPU against release 0.6.0, with the log on disk.
- [main-job-on-one-host](measurements/main-job-on-one-host.md): Latency and CPU against release 0.5.0 on 8 and 150 workers, and what limits the rate.
- [recovery-on-one-host](measurements/recovery-on-one-host.md): Stalls, restores and drains at 50 and 150 workers, and where their time goes.
- [several-hosts](measurements/several-hosts.md): What several hosts showed.
- [test-audit-0.5.0](measurements/test-audit-0.5.0.md): Audit of changed tests and promises.

## Bugs

| directory | subject |
|---|---|
| [bridges](bugs/bridges) | import from and export to Kafka |
| [clocks](bugs/clocks) | wrong clocks and the log's time |
| [coordinator](bugs/coordinator) | metadata, the API, status and node operations |
| [data-loss](bugs/data-loss) | backups, restores, forks and accepted losses |
| [job-run](bugs/job-run) | `job run` and CSV input |
| [job-updates](bugs/job-updates) | updates, stage bootstraps, backfills and chained jobs |
| [kafka-clients](bugs/kafka-clients) | the Kafka protocol, producers and consumer groups |
| [late-records](bugs/late-records) | watermark holds and producers |
| [log](bugs/log) | storage, replication, retention and disk space |
| [lookups](bugs/lookups) | routes and keys of lookups |
| [schemas](bugs/schemas) | Avro, JSON, conditions and the schema registry |
| [tests](bugs/tests) | races in tests, and simulation seeds |
| [upgrades](bugs/upgrades) | data and jobs of earlier releases |
| [values](bugs/values) | the meaning of a value in a rule |
| [verifier](bugs/verifier) | `verify` and `load` |
| [workers](bugs/workers) | memory, restarts, exclusions and placement |
