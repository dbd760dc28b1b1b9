# F79: an active coordinator that could not reach the workers kept leading

**Found by** a model tester. With three workers and three log nodes, nothing committed for the 66 s of the partition.

**Cause.** The leader handed over only if the missing nodes outnumbered the responsive ones, log nodes included. Once the workers were declared lost, they no longer counted as missing.

**Fix.** It also hands over while the workers that the other coordinators keep reporting outnumber its own (`IsolationDetector`). A worker counts after 1 s of reports without an attempt to register here, so starting and refused workers cause no transfer.

**Cost.** The job may restart once, because the workers are declared lost before the second report.

**Test.** `CoordinatorFailoverTest.leaderThatNoWorkerCanReachIsReplacedAlsoIfLogNodesAreTheMajority`.
