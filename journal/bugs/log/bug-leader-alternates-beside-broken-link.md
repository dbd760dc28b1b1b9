# A shard's leader alternated beside a broken link

**Found by** a model tester who attacked [the fix for a restart beside a broken link](../late-records/bug-restart-beside-broken-link.md).

**Cause.** Two rules undid each other. One gave the shard to the only replica that reached both others. The other took it from that replica after 500 ms, because it was far behind,
and did not ask whether the successor reached a majority. In the simulation, 64 MiB took 17 appointments.

**Fix.** Both rules that prefer a quicker successor share one condition: a shard never leaves a leader that reaches a majority for a replica that does not.

**Test.** `LogLinkFaultTest.restartedNodeThatIsFarBehindLeadsIfItAloneReachesBothOthers`.
