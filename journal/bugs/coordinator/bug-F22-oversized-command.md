# F22: a valid `topic alter --schema` deposed the active coordinator at each retry

**Found by** a model tester, with 8 jobs on a schema of 200 KB.

**Cause.** A command was one Raft entry. Ratis rejects one above 4 MiB, and a rejection ends the leader's session. [F21](../schemas/bug-F21-stored-schemas-entry-limit.md) and [F23](../data-loss/bug-F23-restore-above-4-mib.md) have the same cause.

**Fix.** A command above 256 KiB is split into entries, and applies at the last (`CommandFragments`). Any other entry discards an incomplete sequence, and a snapshot includes the pending fragments.
Ratis also rejects proposals while 64 MiB are uncommitted, so the session submits at most 8 MiB at a time. Clients are refused retriably while 16 MiB of commands are pending.

A refusal in place of the split would have blocked the end of an update, a cancellation or a restore for good.

**The next limit.** All jobs travel to a log node in one frame of 64 MiB. `SizeLimits` therefore refuses a request that raises the definitions above 16 MiB, and fails the job whose commit raises the checkpoints above 44 MiB.
The topics' schemas are limited to 64 MiB, since 1,000 of 256 KiB exceed a coordinator's heap. Supervisors' steps, restores and requests that add no bytes are never refused.

**Tests.** `MetadataStateMachineTest` (snapshots and a failover between fragments), `RandomCommandsTest` with a small entry limit, `LargeEntriesTest`, `JobSizeTest`, `TopicCommandsTest`.
