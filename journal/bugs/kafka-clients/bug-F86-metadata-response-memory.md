# F86: listing all topics ended a log node

**Found by** a model tester: one `kcat -L` on 700 topics of 4,096 partitions exhausted a heap of 512 MiB.

**Cause.** The response had objects for every partition at once, and no budget limited how many such responses were unsent.

**Fix.** A topic's partitions are a list that creates each element while it is serialized. A response of over 4,096 partitions waits for the `ResponseBudget`, so at most one exceeds it.

**Rejected.** A limit on the cluster's partitions would refuse what the documented limits allow, and would not bound concurrent listings.

**Cost.** Such a listing waits while the budget is exhausted. It is still serialized on the event loop.

**Test.** `WireProtocolTest.largeMetadataResponsesCountAgainstTheResponseBudget`.
