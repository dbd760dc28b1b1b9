# tls-reboot-repeats-hold: with TLS, a host's return began a second silence

**Found by** a model tester. When a log host booted after a power loss, results stalled again, for 34 to 77 s. Without TLS that took 3.5 s. Release 0.6.0 has it too.

**Cause.** A connection counted as accepted only once its first bytes were written, which includes the TLS handshake. That of a cold process exceeds 250 ms, so its peers took the host for silent again.

**Fix.** After a refusal, a connection that has been pending for 100 ms is checked with a plain TCP handshake. If that succeeds, the host is not silent, as without TLS.

**Test.** `FaultEventsTest.slowHandshakeOfARestartedNodeIsNoSilence`.
