# F100: a bridge exited if it started while the coordinators were down

**Found by** a model tester.

**Cause.** It asked a coordinator for the bootstrap servers once, before its retry loop.

**Fix.** It repeats that request while the answer is `UNAVAILABLE`. The same mistake elsewhere: Kafka's clients report a failed DNS lookup as a `ConfigException`, which a session took
for permanent. It is now retried; that was read in the client's source, and has no test.

**Test.** `BridgeErrorsTest.bridgeWaitsForTheCoordinators`.
