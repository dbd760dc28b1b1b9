# An export repeated rows after it read its position from a deposed Kafka leader

**Found by** a model tester: with the leader of the position topic cut off from its peers but not from clients, a restarted export committed 600 records for 400.

**Cause.** Kafka's reads are not linearizable. The consumer that reads the position could reach the deposed leader, while the producer reached the current ones.

**Fix.** After it has fenced the earlier sessions, the export commits a marker to the position topic, under a key of its own. It reads the position only once the consumer's end offset has
passed the marker, and retries the session after 5 s. Earlier releases skip the marker, which has no position header.

**Cost.** One more transaction per session. A session whose producer bootstraps from the deposed leader waits for Kafka's own timeouts, as before.

**Test.** `DeposedLeaderTest.exportReadsItsPositionOnlyFromABrokerThatHasItsMarker`.
