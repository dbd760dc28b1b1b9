# G84: clients did not retry the error at a lookup server's connection limit

**Found by** a model tester. redis-py raised an error that it does not retry, and an HTTP client got that text as its status line.

**Cause.** The server wrote its own text before it knew the protocol.

**Fix.** Up to 256 further connections get a second for their first bytes, and then Redis's text or status 503, also over TLS. Any more are closed at once.

**Test.** `LookupServerTest.replyAtTheConnectionLimitIsOneThatClientsRetry`.
