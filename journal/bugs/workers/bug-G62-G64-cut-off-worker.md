# G62 to G64: a cut-off worker stalled a job, got healthy nodes excluded, and blocked moves

**Found by** a model tester, with packet filters between network namespaces.

| id | showed as | cause |
|---|---|---|
| G62 | 130 restarts without a commit, and every healthy worker excluded | a tie between two ends went to the smaller address, in every attempt |
| G63 | a job alternated between the workers of a host without the log, and every log node was excluded | one worker was excluded instead of its host, and the next wait counted against the log |
| G64 | a drain waited for the preload of a cut-off worker that was `UP` | its exclusion ended on time, and only running members checked paths |

**Fix.** [The coordinator keeps and checks the paths](../../decisions/broken-paths.md).

**Tests.** `RandomPathFaultsTest` and `CutOffWorkerTest`.
