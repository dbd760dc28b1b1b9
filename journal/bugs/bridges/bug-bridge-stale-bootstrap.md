# A bridge stopped for good once the log nodes of its start were gone

**Found by** a model tester, who replaced three log nodes in turn.

**Cause.** The process asked the coordinators for the bootstrap servers once, and each session created its clients from that list.

**Fix.** It asks again after a session has ended with a timeout or a failure of DNS, and keeps the list if no coordinator answers. Asking before every session would make each retry wait for a coordinator.

**Test.** `BridgeNodeLossTest.importContinuesWithoutTheLogNodesOfItsStart`. With d9de5e4c reverted, it fails: the import does not print `copying` within 2 minutes.
