# What a leader move costs

## Problem

[The planner](fast-leaders.md) took every move to be free, and [forwarding](forwarding.md) makes it so only for some clients, after the finalization, and once for each shard.
`NoisyLogHostTest` gives the host of an input leader steal three times, 2.2 s apart. Cells are the moves of that shard, and the longest stall of the committed watermark in simulated ms, which a phase's end cuts off.

| producers | before | now |
|---|---|---|
| steady Java | 3; 60 | 3; 60 |
| irregular Java | 3; 1,880 | 1; 60 |
| the same, before the finalization | 3; 1,680 | 0; 60 |
| steady librdkafka without an id | 3; 2,180 | 0; 60 |
| without hints: idempotent, and not | 3; 1,880, and 3; 1,620 | 0; 60 |

Both columns had a `max_out_of_orderness` of 50 ms, and preceded the rule on late records below. "Before" is this code with every cost ignored. The steal is only reported, so the test shows the cost of the moves and not their gain.

## Options

Only the chosen one was built.

| option | outcome |
|---|---|
| learn from the hold of the last move | rejected. Each topic pays one stall to find out, again with each coordinator, and a slow host causes holds by itself |
| never move a costly shard | rejected. A host with pauses that are too rare for an exclusion would keep its leaders for ever |
| a larger constant, repaid within 60 s | rejected. A stall of 2.5 s would need a gain of over 200 ms, and could then follow every minute |
| **leaders report their costliest client, and a shard moves once its leader has cost as much as the move and the return** | chosen. The loss is at most twice the least possible. The leader must also have been slow for 100 stalls' time, so that stalls stay out of the P99 |

A second move turns the first one into a fault for each producer that still uses the first leader. An irregular producer may do so long after the read passes, so its shard stays for a minute after the last such request.

## Late records

A test of the handover found that a pause of under 300 ms makes a record late if its client first uses the previous leader after the read passes. Release 0.6.0 has that too, but the planner leaves exactly the hosts that pause.

| option | outcome |
|---|---|
| continue the passes while a client may use that node | not built. That is up to 5 minutes, in which the move gains nothing, and stopping a drained node would be a fault |
| **no move for speed if a producer may follow late, and the job's `max_out_of_orderness` is below 400 ms** | chosen. A longer pause is a silence, which holds. Drains and exclusions still have the defect |

## Consumers

librdkafka backs off for `fetch.error.backoff.ms`, 500 ms, after `NOT_LEADER_OR_FOLLOWER`. From 2.10 on it resets that at the new leader (its changelog, issue 4970). So any consumer but that one and Java with hints makes an output move costly.
Java applies a Fetch response's hint at once (`AbstractFetch`). No consumer but the benchmark's own, which is Java, was timed.

## One overloaded host

Three simulated log nodes with different addresses paused alike at random, for 200 s. A round moved a node's three shards.

| mean pause and run, ms | 5, 30 | 15, 300 | 20, 100 | 50, 1,000 |
|---|---|---|---|---|
| shards moved | 3 | 15 | 21 | 18 |

So noise causes a useless free round about every 30 s, and the demotions bound that. With a cost of 500 ms, `FastLeaderTest` sees no move. Nodes with one address also lack the fast rule.

## Where a free move's time goes

Standard load on an idle host of 32 cores, with a line of output for each step. Times are in ms after the previous leader's last append, in six drains with six log nodes on disk at 250,000 events/s.

| step | ends at |
|---|---|
| the previous leader's last commit | 4 to 26 |
| the election; its queue is forwarded | 24 to 51 |
| the forwarded requests are answered | 45 to 87 |
| the clients' next requests are refused | 58 to 89 |
| their retries reach the new leader | 63 to 119 |

The sources' fetches were at most 61 ms late, and the worst second's P99 was 180 to 229, against about 155. With three log nodes in memory at 150,000 events/s it was 172 to 271, against 135.
So the 230 to 680 ms of [the earlier runs](forwarding.md#measured) did not repeat. Those had four loads side by side on a host with steal, which is the likely cause. There are two stalls, the election and the client's turnaround, and rows pass between them.

At full size the election took 19 to 38 ms in seven of ten traced moves, and 49 to 196 in a period of heavy steal. The second stall was the longer one: in those seven, fetches were up to 123 to 262 ms late, against 48 to 152 in the second before.
Some producers' data arrived about 100 ms after that of the others, which fits a backoff. The traces do not show its cause.

One of the six drains had a `refusal`, which holds for `retry_timeout` if the topic has irregular producers. A Java client that has retried its first refused batch sends a new one at once, while the second is still in flight to the previous leader.
The new one is refused for the gap, and backs off for 100 ms, since its leader has not changed. `ForwardingTest` builds that order. Such a retry is now awaited like the others, which removes the hold but not the backoff.

| to remove the backoff | outcome, by reasoning |
|---|---|
| keep the new batch until the retry arrives, or forward the second one | rejected. The client's callbacks could run out of order |
| refuse with a higher leader epoch | rejected. The client would ignore the hint of the next move |
| refuse during the election | rejected. Five refused requests are retried one commit after another, and a retry may precede the next leader's assignment |

## Limits

- A producer that is idle for over a minute is in no report, so a move may still cost its hold once.
- Before the finalization, steady Java producers count as costly too, although their hold ends with their return.
- Drains and exclusions move leaders whatever that costs.
