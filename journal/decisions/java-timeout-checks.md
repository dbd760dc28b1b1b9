# A Java producer waits until it has noticed its request timeout

## Problem

Three rules ended a hold while a sporadic Java producer still waited: [a timeout](../bugs/late-records/bug-java-timeout-noticed-late.md), [a reboot](../bugs/late-records/bug-reboot-ends-java-hold-early.md)
and [a retry from another node](../bugs/late-records/bug-java-retry-ends-other-silence.md). The simulated client checked its timeouts every 20 ms and never paused, so no seed showed them.

In Apache Kafka's `NetworkClient.poll`, `handleTimedOutRequests` runs only after `Selector.poll`, which blocks for up to `request.timeout.ms` whatever the age of a request.
A response or a new batch ends it sooner, and `Sender` shortens it only for backoffs, lingering and `delivery.timeout.ms`. So a request times out between one and two timeouts after its send.

**Invariant.** Evidence gives the time at which a Java producer's requests to one silent node are overdue. The producer has left that node with its first batch on any live node from then on, or after one more timeout.
No other rule ends the wait for a known producer, except `failover_timeout` and a minute of idleness before the failure.

Rosters carry each Java producer's idle time in place of the list of active ones, so the evidence keeps its format. That needs cluster version 8.
With a client model that polls like Java, `RandomSilencesTest.noRecordOfASporadicJavaProducerIsLate` had late records in 8 of 24 seeds before the change, and in 0 of 56 after it.

| option | outcome |
|---|---|
| two timeouts for every producer | rejected: 65 s for busy producers too |
| one timeout after the last observed batch | rejected: a record for another topic, or a metadata refresh, also restarts the poll |
| **the next batch, or a second timeout** | chosen. A busy producer adds only its gap between two batches |
| the same for a producer that has been idle for a minute | rejected: every topic with an idle connection would wait 75 s, and no hold covers a first send at an arbitrary time |
| no restart rule while a node has evidence | rejected: one Java producer that starts or closes would again cost 75 s, although the rebooted host accepts its connection |

## The conflict

- A producer is refused at 3 s, and sends again at 32 s. If it sent a record to the silent node at 3 s, the retry arrives at 62 s. If it did not, the live nodes receive the same requests until then. So a hold that ends within 60 s makes that record late.
- A producer sends nothing to a live node. Records for the silent node at 10 s and 39 s arrive at 69 s, with the same result.
- With two silent leaders, a producer retries from the first at 30 s. It may have sent a request to the second at 29 s. So a sticky or blocking producer now stalls results for about 65 s there, in place of 48 s.
  The limit of `RandomSilencesTest` is 70 s for that case. It stays 60 s if only one of the nodes was a leader.

`ProducerFailoverTest.sporadicJavaProducerIsAwaitedWithinThePromisedCatchUp` is the expected failure.

## A power loss of all hosts

No node has evidence then. The stored wait now counts two timeouts if a producer has paused for 10 s on all nodes. That follows from the client's source; no run has shown a late record for it.

**What failed.** The first version also waited for as long as the outage had lasted after the last host's return, for every producer. A busy one then took 64.5 s after an outage of 26 s, although it notices its timeouts on schedule.

A busy producer keeps 45 s. If its buffer fills between 18 and 30 s while a request that a former process has acknowledged is open, its poll can last until 60 s. That case is untested.
