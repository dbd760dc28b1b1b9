# F23: a backup above 4 MiB could not be restored

**Found by** a model tester, with 100 schemas of 55 KB. `force-recovery` put every topic, shard and job into one entry.

The cause, fix and tests are those of [F22](../coordinator/bug-F22-oversized-command.md). That covers a single job above 4 MiB too.
