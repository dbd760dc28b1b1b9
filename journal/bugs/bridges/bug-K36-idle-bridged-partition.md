# K36: an idle partition stops a `bridged` job without progress headers (a documented limit)

**Found by** reasoning.

**It stays open, with this proof.** In one run, a source partition is idle. In the other, the tool's task for that partition has stopped, and its other tasks run. The log gets the same requests in both.
The first needs its rows now, and the second needs them with the records that the task has yet to copy. Any timeout makes those late. Only the tool can tell, with `gangway.progress`.

**Test.** `BridgeProgressTest.idlePartitionOfAStockBridgeHoldsItsWatermark`.
