# Nodes that are slow but alive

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
