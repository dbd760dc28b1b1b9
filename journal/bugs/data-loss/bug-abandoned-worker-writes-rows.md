# A worker that outlived a cold restore wrote wrong rows into the restored log

**Found by** a model tester: 120 of 2,124 rows had counts of the abandoned history. The worker reached the log 5 s before it reached a coordinator.

**Cause.** Only a coordinator [recognized the abandoned history](bug-workers-survive-cold-restore.md). To the log, the worker had the right cluster id and fence, and the restored topology version had caught up with its own.

**Fix.** A restore restarts every log node. So a worker's topology now names each log node's incarnation, and a node closes a connection that names another. The worker learns a new
incarnation only from a coordinator that has accepted its history. It arrives with the topology that makes the new process a leader, so it adds no wait.

**Rejected.** A new fence at the start may equal one of the abandoned history. A lease on the coordinator's session would be renewed by messages that waited in the socket during a pause.

**Test.** `ColdCopyTest.workersOfTheAbandonedHistoryWriteNoRowBeforeTheyReachACoordinator`.
