# Where the time goes

## Questions

One host of 32 cores cannot give each of 150 workers a core, and has no network between them. So only separate hosts can answer these:

1. At the brief's size, when have half, 90% and all of the workers finished each phase of a barrier, and what do they do until then?
2. What gives way first at twice the brief's rate?
3. Do the changes that follow from the answers bring the P99 under 250 ms, and how long do faults take then?

The smallest cluster for that has the brief's 150 worker hosts, and 21 log nodes, whose disks hold one run.
