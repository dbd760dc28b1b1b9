# G50: simultaneous snapshots crashed an idle worker

**Found by** a model tester. 16 key groups with 117 MiB of state ran out of a heap of 300 MiB.

**Cause.** All reached the snapshot age at one watermark. Each kept all of its chunks until a commit, and an encoder buffer that no account counted.

**Fix.** A snapshot first reserves its buffer from a sixteenth of the loop's limit. The key groups of a thread share one encoder buffer. See [the design](../../decisions/bounded-snapshots.md).

**Test.** `WindowMemoryLimitTest.snapshotsOfAllKeyGroupsFit` and `worthwhileSnapshotsOfAllKeyGroupsFit`. Since G59, the first and the reproduction write no snapshot; both also passed before that change.
The second reads the manifests from the log, and requires a new one of each key group in each round.
