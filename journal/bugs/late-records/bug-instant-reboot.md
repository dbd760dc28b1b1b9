# instant-reboot: a host that reboots within 1.5 s ends its silence (open)

**Found by** a model, in one of two runs of the reproduction of [a related bug](bug-reboot-ends-java-hold-early.md). A hung log host's network was back within a second of its power loss. The hold ended after 16 s, and a Java producer's record arrived at 66 s.

**Cause.** A peer keeps each connection to a silent node for 1.5 s. A host that has rebooted by then resets it, and `FaultDetector.recordPeerEnd` takes that for a kill, which the clients would see too.
That is inferred for the real run, and repeats in the simulator. The rule is older than 0.7.0.

**The attempt.** The commit "Continue a silence if the host that reset a connection has rebooted" kept the silence until the next process had shown its host's uptime, or for 10 s. It passed the test below.
But the kill of a hung process then stalls results for up to 10 s more, which `FaultEventsTest.silenceEndsWhenThePausedNodeIsKilled` forbids. The next commit removes it, since the other fault tests had not run with it.
To resume the silence only at that answer is too late: a process may start after `retry_timeout`.

**Test.** `ProducerFailoverTest.resetByARebootedHostEndsNoSilence` is the expected failure.
