# outage-commits: librdkafka's older commit replaced its last one

**Found by** a model, after the second fix of [G73](bug-G73-commits-starve-heartbeats.md): one of four groups repeated 9 records after an outage of the coordinators of 20 s.
With 30 groups whose members change at different times, 4 groups repeated 7 to 479 records. 0.6.0 repeated none in that run.

**Wrong guess.** That the client had given up its last commit. Its debug log shows that every commit succeeded.

**Cause.** After an error, librdkafka closes its connection and resends each unanswered commit after a random backoff, or at once if it has deferred it. So an automatic commit was stored after the final one of a close.
A lost connection to a log node causes the same resends.

**Fix.**

1. On a connection on which the member has not joined, a commit that arrives in the first 3 s cannot lower an offset that this connection has stored (`ResentCommits`). It gets `REBALANCE_IN_PROGRESS`, which librdkafka neither retries nor takes for the loss of its partitions.
2. An attempt of a librdkafka member waits for about a third of its session timeout instead of 5 s. So its six attempts last about 90 s instead of 30.

| option | why not |
|---|---|
| acknowledge the lower offset without storing it | an intended rewind would be lost silently |
| remember which commits have failed | the node never reads those behind a close, and the next node knows none |
| wait for half of the session | one lost heartbeat response would then end the session |

**Cost.** A member that commits and then rewinds within 3 s of a reconnect gets an error for the rewind. In an outage, it learns of a rebalance up to 15 s later.

**Limit.** After its last attempt, the client reports the error and does not resend the commit, as with Kafka.

**Tests.** In `KafkaEndpointFaultTest`: `resentCommitOfLibrdkafkaDoesNotReplaceANewerOne`, `librdkafkaMemberLowersItsOffsetRightAfterItHasJoined` and `commitOfALibrdkafkaMemberWaitsForAThirdOfItsSession`.

**Open as outage-commits.** A librdkafka consumer gives up a commit after about 90 s without a coordinator. If it rebalances or closes meanwhile, the next owner repeats records. `KafkaEndpointFaultTest.commitOfALibrdkafkaMemberOutlastsAnOutageOfTheCoordinators` is the expected failure, with a shorter session.
