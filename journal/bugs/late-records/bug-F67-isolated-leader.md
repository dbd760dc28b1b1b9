# F67: a leader that was cut off from the other nodes kept its clients

**Found by** a model tester: 30 of 30 records were late.

**Cause.** The node refused every batch, but answered Metadata from its last topology, in which it led. Clients ask a node to which they have a connection, so they never left. [F73](bug-F73-stale-metadata.md) is the same with only the coordinators cut.

**Fix.** A node closes and refuses client connections while all of this holds: it has no coordinator, it serves no shard, and it either hears no majority of the log nodes or a peer's newer topology lists it as dead.
That also ends the requests that a cut-off leader never answered.

A newer topology version alone was rejected as the evidence: a coordinator that dies while it publishes leaves nodes on different versions, and they must all keep serving.

**Tests.** `KafkaEndpointFaultTest.formerLeaderWithoutCoordinatorsDisconnectsItsClientsUntilItReturns`; `everyNodeKeepsItsClientsWhileTheCoordinatorsAreDown` guards the other direction.
