# Checking against the plain recount

## Problem

`verify` compared the output with the rows that follow from the input and the *reported* watermarks. A watermark that advanced too early
made records late, the recount counted them late too, and the verdict was `EXACT`. The loads had only four busy, tuned producers.

## Decisions

**Differences come from the late records, not from a second recount.** A late copy changes exactly its key's rows between its event time and its
effective time. A second recount by event time would have to run a whole `retention` behind the first, with its own window state, and a second
pass over the topics fails once they are trimmed. So each window shard keeps the keys of its recent rows, in 8 bytes per row.
`RecountTest` compares the result with a recount from the definitions.

**A record's cause uses its ready time, not the time of `send()`.** A Java producer blocks in `send()` during an outage. The call time would blame the
application for every record behind it, so the load subtracts the time for which the client blocked it. Pauses of the load's process count for the application.

**The checker does not know the engine's timers.** A late record proves that the wait had ended. So a slow retry is recognized by the rule that limits
it: no earlier delayed record of that producer arrived in time, and at most 1% of the producers are affected. With fewer than 100 producers none is allowed.
For idle producers the checker takes the earliest possible end of the wait, which excuses a little more than the guarantee does.

## Release 0.2.0 under the new check

`tools/fault-matrix/run LOAD FAULT --rate 2000 --gangway ../gangway-0.2.0/bin/gangway`, one run each of 30 to 110 s, `max_out_of_orderness` of 50 ms. The
32-core host was shared, with a load average of 4 to 85, so the runs without a fault show the noise. Every verdict was `LATE_UNEXPLAINED`.

| load | fault | records | differing rows | missing rows | sent late | exceptions | unexplained |
|---|---|---|---|---|---|---|---|
| `librdkafka` | `none` | 55,784 | 0 | 15 | 0 | 0 | 15 |
| `librdkafka` | `partition-20` | 123,787 | 9,557 | 29,039 | 0 | 10 | 16,996 |
| `librdkafka` | `partition-permanent` | 207,355 | 25,401 | 63,156 | 55 | 136 | 36,739 |
| `java-keyed` | `none` | 86,341 | 120 | 2,959 | 1,131 | 0 | 862 |
| `java-keyed` | `pause-5` | 98,146 | 1,119 | 6,893 | 423 | 17 | 3,762 |
| `java-keyed` | `cluster-restart` | 71,120 | 1,568 | 18,888 | 3,394 | 15 | 7,955 |
| `standard` | `cold-start` | 59,986 | 36 | 1,413 | 108 | 0 | 883 |

In the Java run without a fault, 1,201 of the delayed records are from the first second. In the simulation, 24 of 83 runs failed with the watermark rule of 0.2.0
once slow producers were added.

## What failed

The first `full-disk` fault refused nothing. A local cluster gives each log node a third of the disk as its limit, and the reserve is 5% of that limit, so 3% of
free space was still enough. Only the acknowledgement times showed it.
