# An interrupted `cluster restart` left a node drained

**Found by** a model tester, as a lead.

**Cause.** A rerun took the drain for the operator's and kept it. The next log node's drain then waited for its timeout of 30 minutes.

**Fix.** A file in the cluster's directory marks each drain that the command begins. A rerun first starts and undrains that node.

**Test.** `RollingUpgradeTest` begins in that state.
