# update-refuses-producers: a read-back's pin stopped a topic on a half-full disk

**Found by** a model tester, on real processes. 0.6.0 has it too.

**How it showed.** With 57% of the disk in use and no fault, a changed `where` after a lookup, or a second job with `start_from: latest`, made the log refuse the topic's producers. All of its results stopped without end.

**Cause.** A cycle. A job that may read input back pins offset 0. `DiskBudget` took all pinned input as unprocessed, and kept twice its size for results. The refusal held the watermark, and the pin ends only when that passes the switch or the start.

**Fix.** A pin states separately which input it keeps and which still needs space for results (`RetentionPin.unprocessedOffsets`). The latter begins at the job's commit, and is empty for a bootstrap or a running job before its start.

| option | outcome |
|---|---|
| count the input after the commit of a read-back too | rejected. It ends the cycle, but a long read-back would still refuse the producers while it lasts |
| count nothing for any job before its start | not built. A suspended job with a past `start_from` would get no space for its backlog |

**Wrong guess.** The test's second job was refused with the fix too, which looked like a further pin. Its pins were right: the ids of its read-back took as much space as the input. The test's job now has no `deduplicate`.

**Costs.** The field needs cluster version 8, so the bug remains until `cluster finalize-upgrade`. Producers are no longer refused in advance for the state that a read-back writes, or for the input that arrives during a rebuild.
The limit of the job's own claim still applies to both.

**Test.** `StateDiskSpaceTest.pinOfAReadBackRefusesNoProducer`.
