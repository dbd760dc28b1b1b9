# The slowest 1% of rows

## A slow worker

A worker that was stopped for 250 of every 280 ms kept its tasks for 12 s ([K42](../bugs/workers/bug-K35-K42-slow-nodes.md)). The rule needed 200 ms for 3 s, or 100 ms for 6 s, in two thirds of the probes.
But a probe arrives at a random phase of a pause, so its round trip was 57 to 250 ms, and only the row of 50 ms for 12 s applied.

| change | reason |
|---|---|
| the longest gap between a worker's messages, less the heartbeat interval, counts as its round trip | a gap contains the whole pause, and costs no further message |
| 100 ms for 1.5 s replaces the two rows above | a delay of 50 ms keeps the promised 250 ms, and one of 100 ms, at several steps of a barrier, does not. So the cost of waiting is not proportional to the delay |

The price is that a worker that is that slow for only 2 to 5 s now costs two restarts too. One pause, or one in every second, excludes nothing.
