# 0.7.0 at full size

## Questions

One host has one disk for three replicas, no network, and a fifth of a core for each of 150 workers. So it cannot answer these:

1. At 2M events/s on 150 workers, which phase has the tail, and which restarts and exclusions happen without a fault?
2. What limits the drain of a 60 s backlog: a reader, a relay, the log, a disk or the network?
3. Do the changes that follow bring P99 under 250 ms and the drain to 15M events/s, and what do faults cost then?

The smallest cluster for that has 18 log hosts, whose disks hold 150 s of the topics, and 15 hosts for the 150 workers.
