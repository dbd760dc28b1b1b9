# G65 to G69: five ordinary faults of a log host stalled results for 75 s

**Found by** model testers, on separate hosts with one librdkafka producer. The figures are one run each, with the whole cluster on one core and no late record.

| bug | fault | cause | before, s | after, s |
|---|---|---|---|---|
| G65 | packet loss | each new silence discarded the evidence, and each return was a `reconnect` | 93 to 103 | 5.6 |
| G66 | two hosts of a zone | their connections were summed, and matched on one node | 76 | under 14 |
| G67 | a host that leads no shard | only the silent node's producers counted as known | 75 | under 9 |
| G68 | a cut between log nodes | no redirect while the topology listed the node as alive | 76 | 8.0 |
| G69 | a reboot | peers relayed a silence that had ended | a second stall of 42 to 48 | no row over 5 s late |

**The same mistake elsewhere.** A silence that began before another had ended never ended by evidence. A node without evidence blocked that of all others for as long as it was down, and a former process for 5 minutes.
A librdkafka producer counted as redirected after the node was alive again, when no response had a redirect.

**Fix.** [Evidence by node](../../decisions/evidence-by-node.md).

**Tests.** `RandomSilencesTest`, `SilentLogNodeTest`, `ProducerFailoverTest.evidenceIsValidUntilTheNodeLeadsAgain`. `silenceContinuesWhileTheNodeIsListedAsAlive` asserted G68; its replacement requires that only a response with a redirect ends the silence.
