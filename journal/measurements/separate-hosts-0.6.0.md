# The main job on 150 separate hosts

## Questions

One host of 32 cores delivers 2M events/s on 150 workers only with its log in memory, and then at a P99 of about 1 s, since three log loops wait for a core. Its disk sustains half that rate.
So it cannot answer these:

1. With a core for every member and 21 log nodes, is P99 under 250 ms? If not, which step has the tail? Few members now read all input, and barriers are 20 ms apart. Neither has met a real network.
2. How long do the faults take with full state, 600M ids? On one host, the compilers of all restoring workers share the cores, and memory limits the state.

The smallest cluster for that has the brief's 150 worker hosts. The log needs 21, because each disk holds about 25 GB, and a recount needs the whole run.
