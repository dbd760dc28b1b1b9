# Where the coordinator decides

**Problem.** Two submissions may race for the same slots, a commit may race with a restart, and a Raft commit takes milliseconds, during
which the leader gets further events. Decisions also depend on who is alive, which changes too often to replicate.

The options were reasoned about, not measured against each other.

| option | for | against |
|---|---|---|
| Decide inside the state machine | the log's order settles every race | liveness and the placement algorithm become part of the stored format: a changed heuristic makes replicas of two versions diverge |
| Decide on the committed state, one command at a time | simplest | a restart queues behind epoch commits, and one job's commits behind another's |
| Decide on a proposed state; log plain changes (chosen) | commands pipeline; replay runs no heuristic | two copies of the state; the proposed one is valid only if every command lands in order |

All values are immutable, so the second copy, and the private copy of a transaction, is a few shallow maps. A refused submission just drops
its transaction.

To make the proposed state safe, each command has a random id and names its predecessor. A sequence number would not do: commands of two
terms can have the same number on different histories. A leader token would cost a Raft round at each failover before the first epoch
commit. If a foreign command does apply while a replica leads, that replica starts its term again.

A deposed leader can still talk to nodes. Topologies and commits are monotonic, so that is harmless except in two cases, each with a rule:

- It could abort an attempt that it has never heard of. It ignores attempts above its own last one.
- It could send an old assignment to a log node that has just restarted, which would delete the unlisted shards. A log node gets no
  assignment until its incarnation is committed.

**Visible watermark.** Kept only in the leader's memory, it would go backwards in `job status` after a failover. A command for each
log heartbeat would add up to 30 Raft entries a second beside 40 to 100 commits. It travels in the next epoch commit, and has its own
entry only when no epoch commits.

**What failed.** A topic schema that was only an unknown type name made Avro throw `NullPointerException`, which ended the simulated
leader; a client's retries would have ended the other two. Besides fixing that case, any exception from an administrative decision is now a
refusal. That is safe because a decision changes only its own transaction.

**Evidence.** 500 seeds of 40 random steps each (kill, power loss, pause, partition, one-way cut, connection reset, isolated Raft leader, or
healing) passed with fake workers and log nodes. The race of two 400-slot jobs on 600 slots runs on 40 seeds, 14 of them with the leader
killed during the submissions.
