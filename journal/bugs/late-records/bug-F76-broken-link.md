# F76: one broken link between log nodes stopped results for 75 s

**Found by** a model tester.

**Cause and fix.** Nodes relayed shards and not nodes, so each end of the link reported the other as silent unless that one led a shard. The link's return also counted as the end of a partition, for 12 s.
Both now use the contacts of all nodes: see [F74](bug-F74-silence-identity.md). A node whose refusals may come from a firewall, because the peer still answers others, does not relay them. They would hide a later silence.

**Result.** The longest stall was 0.6 s, in one run.

**Tests.** `FaultEventsTest.brokenLinkToANodeThatLeadsNothingIsNoFaultUntilThatNodeIsSilent` and `endOfABrokenLinkIsNoFault`.
