# F95: 256 idle connections without a certificate locked the admin out

Found by model testers. At its limit of connections, the HTTP server closed the newest. It now closes the oldest that has sent no complete request.

**Test.** `AdminHttpServerTest.idleConnectionsGiveWayToARequest`. **Limit.** A flood of 256 new connections within one handshake still displaces it.
