# fleet-restart: 300 default producers have late records through three faults (open)

An acceptance run found it: the main job on 150 partitions at 30,000 events/s, with a log node paused for 3 s, a killed worker, and all nodes killed for 3 s.
On 17 cores of a lightly loaded host, the recount had no violation in 7.5M rows, but 333 records were `SENT_LATE` and 78 `UNEXPLAINED`. The load's schedule lagged by up to 12.5 s.

On 8 busy cores there were 8,349 and 819. The first guess was that overload explained all of them.

The records are not traced, and no fix has been tried. `tools/known-issues/run fleet-restart` is the expected failure.
