# F74: after a host's loss, each pause of another node stopped results for 72 s

**Found by** a model tester, as were F75 and F76, which share the cause.

**Cause.** A silence had no identity. Each node judged its peers by its own connections, from its own start, and the shortest silence that anyone reported won. A partition had one hold for all silences,
whose expiry only grew. A dead host kept the flag set, so the end of a later pause was never stored.

**Fix.** A silence is a fact about one node (`PeerSilence`).

- Nodes relay their latest contact with each node, an answer or a refusal, and the start of its silence. The latest contact and the earliest start after it win. Each hop rounds against its own direction, so neither drifts.
- The start is a monotonic time. In running time, each pause of an observer made the silence younger.
- A leader stores a report whenever the shortest silence changes, in either direction. Each silence has its own hold, and a report with an earlier start ends the later ones.
- A silence is no longer also a fault of "another topic". That hold began anew with every report while a host was down.

Bit 9 of a report selects the new rule, so stored input keeps its classes. A checkpoint has two more flags for each hold, which old ones leave clear.

**What failed.** At first every relayed refusal that ended a silence counted as a power loss. Seed 12 of `OverlappingFaultsTest` killed a paused node, and an observer heard of the end before it saw the close: a full
`failover_timeout`. A contact now says whether some node saw the connections close. The test's first form also restarted a second replica while the lost host held the third, which stops a shard by design.

**Kept.** A node that restarts during another's silence, and finds it in its shard's last report, continues it until `failover_timeout`. Its peers may have been paused while a host lost power and rebooted, and the
report does not tell the two apart. After a restart of all nodes, a host that is still down begins a new silence.

**Result.** The stall was 2.5 s, in one run.

**Tests.** `FaultEventsTest.endOfAShorterSilenceIsReported` and `pauseOfTheObserversDoesNotMoveTheStartOfASilence`; `FaultHoldTest.expiredSilenceDoesNotLengthenAPauseExceptInRelease040`;
`OverlappingFaultsTest`, whose four seeds fail without the fix. 60 seeds pass (`-DoverlappingFaults.seedCount=60`).
