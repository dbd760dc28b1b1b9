# Delays of the log below its thresholds

## Problem

With `max_out_of_orderness` of 50 ms, 20 ms of disorder and 5 ms of linger leave 25 ms. The log reported only pauses over 30 ms and commits over 40 ms, and no stall of an I/O thread.
A packet capture showed late records that had reached the log's socket in time, and others that had waited at the client behind an unanswered request.

## Options

| option | outcome |
|---|---|
| lower thresholds | rejected: each delay is an event on the heap, and holds for three times its duration. Any threshold leaves a gap |
| an earlier append time | rejected: it could precede the record's sending |
| one bit per batch, "do not advance the clock" | rejected: a live reader may already have seen a later clock, so a replay would differ |
| **each batch stores the time up to which the sockets were read** | chosen. The base timestamp is unused beside an append time, so the format is unchanged |

The watermark is the smaller of two values that are each deterministic at a batch: the one that the holds give, and the read clock's. A single running maximum of their minimum
would depend on how the log was cut into responses. The thresholds stay, because a long delay also blocks clients, which no socket shows.

The remaining records were librdkafka's. It uses Nagle's algorithm by default, and the log's TCP acknowledgement waited for the response, so each request waited for the previous commit.
Client sockets now set `TCP_QUICKACK` after each read.

## Results

`tools/fault-matrix/run LOAD none --capture`, with both builds side by side on one shared 32-core host, at load averages of about 75. Each row is one pair of runs, so the P99s show only that there is no large cost.

| load | builds | late records | P99, ms |
|---|---|---|---|
| 60 librdkafka producers, 3,000 events/s | 0.3.0, read clock | 111, 16. Of them, 12 and 0 had arrived in time | 215, 181 |
| the same | read clock, and `TCP_QUICKACK` too | 1, 0 | 214, 235 |
| 4 Java producers, 1,000 events/s | 0.3.0, read clock | 0, 0 | 181, 173 |
| standard, 20,000 events/s | 0.3.0, read clock | 0, 0 | 122, 120 |

The second pair is too quiet to prove the effect of `TCP_QUICKACK`. A Java client at its limit of five requests can still wait for a commit of under 40 ms without a hold.
