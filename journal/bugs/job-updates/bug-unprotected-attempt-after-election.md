# An election let an update contradict a lookup's answer

**Found by** reading. In the reproduction a worker that was cut off answered 0 for an event that the rows count.

**Cause.** An attempt that is not running at the cluster's first lookup [gets no route](../../decisions/lookups.md#an-update-must-not-contradict-an-answer). Only the active coordinator's memory had that set.

**Fix.** A new term gives no route to an attempt that is not running at its start. Storing the set would have been exact, but it needs a further stored field for one moment in a cluster's life.

**Cost.** If an election falls into a restart, the surviving members answer again only after that restart.

**Test.** `LookupTest.extendedSchemaContradictsNoAnswerOfAWorkerThatIsCutOff`, with an election.
