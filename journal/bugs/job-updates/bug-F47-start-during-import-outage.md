# F47: a job that started during an outage of the import lost its backlog

Model testers found it. 182 of 224 windows were wrong.

**Cause.** A reader knows a bridge only from the last batch that it has read, and it started after the import's last one.

**Fix.** `ResolveOffsets` returns the last retained record before the requested time, which has the bridge's progress.

**Test.** `CompleteRowsTest.jobThatStartsDuringAnOutageOfTheBridgeWaitsForIt`. `ProducerTest.findsOffsetByTimeInSealedSegments` expects the new offset.

**Remaining.** If retention has deleted that record too, nothing stored shows the bridge. `mode: bridged` does not depend on it.
