# instant-reboot: a host that rebooted within 1.5 s ended its silence

**Found by** a model, in one of two runs of the reproduction of [a related bug](bug-reboot-ends-java-hold-early.md). A hung log host's network was back within a second of its power loss. The hold ended after 16 s, and a Java producer's record arrived at 66 s.

**Cause.** A peer keeps each connection to a silent node for 1.5 s. A host that has rebooted by then answers the next ping with a reset, and `FaultDetector.recordPeerEnd` took that for a kill, which the clients would see too.
The rule is older than 0.7.0.

**Fix.** A kill resets every connection at once, but a rebooted host only answers segments. So after 100 ms without an answer, a node opens a connection on which it sends nothing (`IdleConnection`), as a waiting client does.
During a silence, a reset counts only if that connection closes too. Otherwise the refusal or the next process's answer continues the silence, as after a slow reboot. No message changes, so a peer of 0.6.0 is observed in the same way.

| option | outcome |
|---|---|
| keep the silence until the next process reports its boot, or for 10 s | built first, and removed: the kill of a hung process stalled results for up to 10 s more, which `FaultEventsTest.silenceEndsWhenThePausedNodeIsKilled` forbids |
| resume the silence at that report | too late: a process may start after `retry_timeout` |
| tell a FIN from a reset | a hung process has unread data, so its kill sends resets too |
| stop the pings once they are acknowledged | each new connection has unacknowledged bytes for a while, and pings also carry refusals |
| keep the idle connection open all the time | not built. It would also prove a kill in a short partition, by its retransmitted FIN, but needs a TLS session without keepalive probes |

**Cost.** One TCP handshake whenever a peer is late by 100 ms. A node that is killed within a network partition of 0.3 to 1.5 s now counts like one that is killed in a longer one: its silence lasts until its producers have left or its next process answers.

**Limit.** A host that loses its TCP state and answers again within 300 ms of its last pong causes no silence.

**Tests.** `ProducerFailoverTest.resetByARebootedHostEndsNoSilence`, `FaultEventsTest.silenceEndsWheneverThePausedNodeIsKilled` and `NettyRuntimeTest.watchSendsNothingAndReportsWhetherItWasEstablished`.
