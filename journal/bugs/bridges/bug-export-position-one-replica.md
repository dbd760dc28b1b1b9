# One Kafka broker's lost disk made an export repeat or skip rows

**Found by** a model tester, with a target of three replicas: over 1,000 rows repeated, or 7,997 were missing with `--from latest`.

**Cause.** The position topic had Kafka's default of one replica, and an empty one looked like a first run.

**Fix.** It gets the replica count and `min.insync.replicas` of a replicated target. A process that has committed a position reports its absence as a loss.
For a new process, see [export-position-loss](bug-export-position-loss.md). An existing position topic keeps its replicas: changing them needs a permission on Kafka's cluster.

**Test.** `BridgeNodeLossTest.positionHasTheReplicasOfTheTargetAndItsLossIsReported`. With d9de5e4c reverted, it fails at the replica count: "Expected size: 2 but was: 1". That run does not reach the assertion on the loss report.
