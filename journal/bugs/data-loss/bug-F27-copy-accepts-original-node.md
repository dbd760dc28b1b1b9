# F27: one log node of the original stopped a cold copy (replaced)

**Found by** a model tester. The copy took the node's newer position as proof of lost metadata, and waited for consent.

**Cause.** A directory with a former cluster id was admitted for ever.

**Fix.** Once a node has registered under the new id, a directory with another id is admitted for it only at a position that the copy has passed through, or with which the node was admitted (`DirectoryLineage`).

**Wrong guesses.** "Unless no log node has registered" lets one outdated node exclude all newer ones. "Only until this node has registered" refuses for good a node that crashes before it has stored the new id.

**What remains.** Before the copy's own node has registered for the first time, the original's is admitted, since a restore on new addresses looks the same.

**Tests.** `ColdCopyTest.copyRefusesADirectoryThatTheOriginalHasUsedSince` and `copyAdmitsTheDirectoryThatItWasCopiedWithAgain`.

[New cluster ids and the choice of a history](../../decisions/forked-histories.md) have replaced this fix.
