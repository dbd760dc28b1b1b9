# Nodes that are slow but alive

**Superseded** by [fewer-heuristics](fewer-heuristics.md).

This entry describes release 0.2.0. [fewer-heuristics.md](fewer-heuristics.md) says which rules remain.

**Problem.** In a run with 20 log hosts, one lost half of its cores. Its leaders moved only when an operation had stalled for 1.5 s. They returned
when a timer expired, and each return cost up to 5 s of latency. A new active coordinator forgot the exclusion. The same host's heartbeat gaps
raised every node's silence timeout. A slow worker was found after 10 to 20 s, and then kept its tasks for a whole preload.

The limits below were chosen by reasoning from that run's round trips (2 to 3 ms on a healthy host, 8 ms on one with steal), and checked in
simulation and on one host. They were not tuned on several hosts.

## The signal

| option | result |
|---|---|
| heartbeat gaps | reasoned only: a constant queue in front of a node delays every heartbeat equally, and leaves no gap |
| a follower's replication lag | reasoned only: it covers the disk and the network, but not workers, and only the shard's leader knows it |
| whom the members wait for | does not show a slow input leader, which delays the watermark and no member |
| a probe through the node's event loop, and the age of its oldest write (chosen) | one mechanism for both roles, and measurable while the node has no work |

The two delays are judged separately. As one sum, a slow follower would look faster than the healthy leaders, whose writes include replication.

A node has one probe in flight, so one long pause is one sample and never a sustained delay. With a probe every 100 ms, a test that paused nodes in a cycle of
97 ms saw round trips that drifted between 0 and 90 ms over seconds, and a leader moved in an evenly overloaded cluster. A CPU quota has a period of 100 ms, so the intervals are
now 77 and 223 ms.

## Leaving and returning

Leaving needs a large factor for a short time, and returning a small factor for a long time. A node without its leaders is far less slow, so one
threshold for both would bring the loop back. The exclusion's doubling minimum remains, for a node that is slow only under load.

A hot shard makes each of its leaders slow in turn. So at most a quarter of a role is excluded for slowness.

A slow worker causes an immediate restart on the standby copies, not a planned move: the restart costs a few hundred milliseconds, and a preload would
keep the latency high for many seconds. The older detector remains for a worker whose data loop is saturated while its control loop answers. The test with an evenly
overloaded cluster showed that it blamed the slowest worker there, so it now stands down while the median worker answers slowly.

## Surviving a failover

| option | why not |
|---|---|
| nodes repeat their exclusion when they register | a node that restarts or is cut off would lose it |
| a replicated end time | coordinators' clocks differ |
| a replicated score, whose duration starts again (chosen) | it needs version 2 of the metadata, and a failover extends an exclusion. That also gives the new leader time to measure the node |

## Results

In simulation with 150 members, a worker that was stopped for 250 of every 280 ms lost its tasks after 2.7 s; before, it still had them after 5 s, where the test ends.

One run on real processes (8 workers, 4 log nodes, 200,000 events/s, exact) throttled a log leader and then a worker with `--fault slow`. The leaders left after 1.4 s, and the tasks after
2.5 s. P99 was back at its usual level within a second of each move, and both exclusions outlasted two coordinator failovers.

## False exclusions

On several hosts, healthy log nodes were excluded while a backlog drained, by the second time for 320 s. The logs of those runs do not say which of the two delays was over its limit.
`SlowNodeTest` reproduces both suspected causes with fake log nodes. The changes were not measured on real hosts, and only the chosen options were built.

| for a leader that waits for its followers | result |
|---|---|
| judge only the disk's delay | loses a leader whose uplink is slow, if fair queueing lets its probes pass |
| subtract a follower's delay from each sample | the samples are ages of different writes at different instants |
| leave such samples out | lowers the peers' median too, which makes more outliers |
| a leader whose own disk is fast must also be an outlier among its followers (chosen) | the slowest follower counts, since the other may be catching up. No message changes |

| for a node's own load | result |
|---|---|
| an allowance for the bytes in flight | needs a disk's and a link's speed as constants, and does not cover the round trip |
| divide by the node's share of the traffic | in a drain all nodes carry about twice their load, and queues grow far faster than load |
| no exclusion while a job lags | a slow node that causes the lag would protect itself |
| limits of 4 times as much while a lagging job catches up or stands still (chosen) | a job that is on time cannot lag by 2 s within the 1.5 s that detection takes, so that case is as fast as before |

The cost: during a backlog, a node with round trips of 25 to 100 ms or writes of 50 to 200 ms keeps its leaders until the backlog ends. The factor 4 is a guess. A drain at less than
1.5 times the input rate gets no allowance. Also unchanged: in one local run on an overloaded host, a restarted log node was excluded 2.4 s after its leaders had returned, presumably while it compiled a leader's code.
