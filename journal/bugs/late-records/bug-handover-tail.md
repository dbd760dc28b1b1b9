# handover-tail: a drain stalled the rows of old clients for up to 0.8 s

**Found by** CI: two cases of `RandomHandoverTest.drainDoesNotStallTheWatermark` failed.

**Wrong guess:** that [the hold for a series of stalls](bug-stalled-neighbour-shard.md) had broken them. With and without it, 20 seeds gave the same results.
`13d7de8b` had changed the simulator's random sequence, and both cases had passed by chance.

**Causes.**

1. Each old client's backoff of 100 ms was a stall, which holds for three times its duration. Its retry is then a backlog, whose timeout stands still during the holds for the next clients. 8 of 20 seeds exceeded the limit of 600 ms.
2. The test expected librdkafka to know the leader of a partition for which it had had no record since the drain. It learns leaders from each partition's responses.

**Fix.** An overdue retry is a predicted wait, as that of a saturated client: a hold of 200 ms, repeated every 100 ms. It becomes a stall after 110 ms.
The test keeps its limits and its seed, and exempts only librdkafka's partitions without a batch.

| code | median | longest | over 600 ms |
|---|---|---|---|
| before | 600 | 800 | 8 of 20 |
| a stall for each retry, instead of one for all that overlap; removed | 600 | 760 | 5 of 20 |
| fixed | 450 | 650 | 2 of 30 |

## The backlog holds of slow producers

A model tester saw producers at 7 to 10 records/s hold results for 8 to 15 s as `steady_producer`. That is the first cause at a larger scale: a backlog's timeout stands still during the next fault's hold, which may block the rest of it.
Status gave such a hold the wrong name, and now says `backlog`.

It is no regression. In five drains, each followed by a kill and a restart, the longest lags of three such loads were 7.0 to 7.7 s with `510f43a3`, 7.5 to 8.3 s with `97c46035`, and 6.7 to 7.8 s with 0.6.0, in one run each.
Six plain drains on idle cores stayed below 1.5 s. The rule stays, since one prompt record does not prove that a backlog has ended.
