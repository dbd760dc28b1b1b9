# F68: log hosts that lost their TCP state without a reboot made 29,000 records late

**Found by** reasoning (K4), and shown by a model tester.

**Cause.** After a restart of all nodes, only the host's uptime told a power loss from a kill. A recreated container keeps the uptime and loses its connections, so clients with five unanswered requests wait 30 s.

**Fix.** A node stores its network namespace's cookie (`SO_NETNS_COOKIE`), and a new one counts as a boot (`NetworkUptime`). The namespace's inode number would not do, since Linux reuses it.

Treating every restart as a silence was rejected: each upgrade and each kill of all nodes would stall for 75 s instead of 12 s.

**Cost.** Recreating all log containers at once stalls results for `failover_timeout`, even if their connections closed in order.

**Not covered.** A kernel before 5.14 has no cookie. And if all log processes are killed in the same namespaces while the network drops their resets, the nodes see what they see after a plain kill.

**Tests.** `FaultEventsTest.restartOfAllNodesInNewNetworkNamespacesIsASilence`, and `killOfAllNodesLongAfterANewNetworkNamespaceIsNoSilence` for the other side.

**Open as K4.** `FaultEventsTest.killOfAllNodesWhileTheNetworkDropsTheirResetsHoldsLikeAPlainKill` is the expected failure for the dropped resets.
