# F77: short partitions that recurred stopped results without end

**Found by** reasoning (K27), and shown by a model tester: 85 s for eight cuts of 2.5 s.

**Cause.** A silence took over the start of the previous `reconnect` hold, and passed it on to the next.

**Fix.** A silence still takes over that start, but passes on only its own. Alone, that would release a client's backlog after two cuts with almost no time between them. So `reconnect_timeout` does not
elapse during a silence, up to `failover_timeout`: a client gets 12 s in which it can connect, and a full wait after the cut that interrupts them. Only reports with the mark of [F74](bug-F74-silence-identity.md) have this rule.

Limiting the age of the inherited start to `failover_timeout` was rejected: it is as safe as a permanent silence, but stalls for as long.

**Result.** The longest stall was 25.9 s, in one run.

**Test.** `FaultHoldTest.recurringPartitionsDelayTheWatermarkWithoutStoppingIt`.
