# The active coordinator retained one copy of the metadata for each log node

**Found by** a model tester, as a lead. A copy has all shards and up to 60 MiB of jobs, and a local coordinator has a heap of 384 MiB. No run was taken to an `OutOfMemoryError`.

**Cause.** `LogWitnesses` and each `LogSession` kept the node's registration for the whole term.

**Fix.** Both keep only positions and versions. A complete copy stays only if it is outside the metadata's history, and then only the newest of each term, which is the one that a consent can adopt.
With 10 log nodes and 1 MB of jobs, the live heap after a start was 18.6 instead of 29.6 MB, in one run each.

**Not measured.** The peak while many nodes register at once.

**Test.** `LogWitnessesTest`.
