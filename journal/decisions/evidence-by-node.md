# A hold lasts only while a producer can still be waiting

## Problem

The evidence that producers had left belonged to one silence of all silent nodes together. Each gap in it cost `failover_timeout`:
[G65 to G69](../bugs/late-records/bug-G65-G69-evidence-gaps.md), and [S1](../bugs/late-records/bug-S1-restart-of-all-hosts.md).

**Invariant.** Evidence is about one topic and one node, and is valid until that node leads a shard of the topic again. A librdkafka producer counts as having left only with a response that has the redirect.
Readers and stored reports are unchanged.

`RandomSilencesTest` draws the fault, the clients, their timeouts and the shard count. It failed 12 of its first 28 seeds before the change, all by their stall.

## Recurring silences

| option | outcome |
|---|---|
| one silence from the first gap on | rejected: the 55 s for an idle Java producer without evidence would elapse once, where 0.6.0 waited in each silence |
| keep the evidence for ever | rejected: a client that starts hours later may bootstrap from the node |
| **keep what was observed while silences are under a minute apart, and count all other waits anew** | chosen |

**What failed.** With Java producers the stall stayed at over 63 s. The lossy node closes its connections when it is isolated, and each close counted as a producer that had ended. Such closes no longer count.
A topic with one shard and producers without an id has no matching connection, and stalled for as long as the loss lasted. After 60 s of recurring silences, librdkafka's timeout, they count as having left; the simulated stall is then 68 s.

## A blocked Java producer

A batch for a moved partition at 35 s is either a retry, or follows a refresh while another request still waits. [Only its timestamp](monotonic-holds.md#the-end-of-a-silence-for-java-producers) separates the two for certain.

| option | outcome |
|---|---|
| gaps in the correlation ids, which Java counts across connections | rejected: they count the requests to the silent node, and do not date them |
| let the watermark trail by the request timeout | rejected: results would still catch up only after 65 s |
| `REBOOTSTRAP_REQUIRED` in Metadata (KIP-1102) | not tried: only Java 4 has it, and the client would then bootstrap, possibly from the silent host |
| cap every wait at 55 s | rejected: 58 s plus the backlog, and late records for an idle producer that 0.6.0 covered |
| **recognize the retry on the monotonic clock, and let the timestamp only veto** | chosen: 48 s |

A retry is the first request to any live node after a whole timeout, by a producer that was active in the 15 s before the failure. The wait covers every request of the first 15 s whatever the timestamps say, and is never shorter than that of 0.6.0.
Records are late only if the producer pauses for longer right at the failure, refreshes between requests for two partitions, and also sets old timestamps.

**What failed.** The first version took the activity from the shard's producer table, and required a partition that the producer had used. A keyed producer that waits for each send met neither, and stalled for 62 s. Rosters now list the active producers.
With two silent nodes, the retry counted only for the node that had blocked it. Counting it for both [made records late](java-timeout-checks.md).

## A power loss of all hosts

| option | outcome |
|---|---|
| the timeout in the fault report | rejected: the report has no free bit |
| await the ids in the shards' producer tables | rejected: producers without an id are in no table |
| **a file on each node, with the longest wait that any node has seen in 5 minutes** | chosen |
| end the silence after 60 s for librdkafka | rejected: still above 60 s, and no request shows `socket.timeout.ms`, so a longer one would make records late |

**What failed.** The first rule waited a whole timeout after the last node's return, and took 74 s on one core after an outage of 14 s. A retransmission reaches the rebooted host within half of it.
The second took 54, 66 and 81 s there. Each short silence restarted its wait, and a peer that started later got the whole wait from its observer's start. Both are fixed, but did not explain those runs.

With the final rule, two Java producers and an outage of 14 s, results caught up after 53 s on two cores (one run). On one core they took 66, 72 and 83 s, where the producers' own backlog arrived only after 45 to 48 s.
The status of the last of these named a silent node throughout; that is unexplained. No run had a late record.

A topic's first librdkafka producer is stored about 0.5 s after its first batch. A power loss of all hosts within that time ends the hold too early for it.

## What still waits for over 60 s

- **librdkafka that no live node answers**, as after a power loss of all hosts, or with one shard. It sends nothing for 60 s, so its records arrive no earlier.
- **librdkafka without an id, if the successor led no shard of the topic.** Counting its old and its new connections on different nodes would let two other producers pass for a waiting one.
- **Sporadic Java producers**, and blocked ones with two silent leaders: [the conflict](java-timeout-checks.md#the-conflict).
- **Java producers that start or close** while a host stays silent: [the conflict](redirect.md#java-producers-that-start) is unchanged.
