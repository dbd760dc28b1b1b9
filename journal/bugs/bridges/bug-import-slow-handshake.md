# import-slow-handshake: an import gives no progress if Kafka's handshake exceeds 5 s (fixed)

- **Found** by reading 3652979d, and reproduced with a fake broker that delays each connection's first response.
- **Symptom:** no probe succeeded within 60 s.
- **Cause:** the probes' timeout of 5 s includes the handshake, and its expiry closes the connection. Both the admin client and `BrokerClient` have it. 0.4.0 had no such limit.
- **Tried:** a timeout of 30 s. The first probe then succeeds after about 18 s, but `progressContinuesAfterALeaderHasEnded` gets no progress within 60 s of a leader's crash.
- **Left to try:** keeping a connection whose handshake is pending across failed probes.
- **Test:** `SourceMonitorTest.progressStartsAfterHandshakesThatExceedTheProbeTimeout`, an expected failure.

**Fix.** The 5 s now apply to each call, and no longer to the clients, so a handshake continues across failed probes for up to `request.timeout.ms`. After a failure `BrokerClient` closes only the connections with a request in flight. The test is an ordinary one.
