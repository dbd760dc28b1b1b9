# Verifying every row of a running job

## Problem

The verifier must check about 7M records per second at the full load, hold 600M ids, run for hours while retention
deletes the log behind it, and measure latency on the same host. Two facts that determine the rows are invisible to a
consumer: the watermark at a record without an exception row, and the moment at which the output is complete.

All figures are single runs on a 32-core host that other work kept at a load average of 20 to 55. They rank the options;
they are not benchmarks.

## Unknown watermarks

A late copy that is not canonical has no exception row. An unreported record that reached the log later than
`max_out_of_orderness` is therefore either on time or such a copy.

| option | result |
|---|---|
| Recompute the watermark | Reasoned only. It needs producer ids and leader changes, which a consumer does not see, and would repeat the engine's rule instead of checking it |
| Take every unreported record as on time | Reasoned only. A late copy with an older `event_time` than the canonical copy would displace it, and correct output would fail |
| Give the record an interval of effective times, and let the output choose within it (chosen) | Accepts 400 random logs of a naive model that knows the true watermarks, and rejects a removed or repeated row in 150 others |

The output cannot excuse a lost record: a record that the output passes over must find its id retained within its interval.

## Knowing what is complete

A fixed delay was rejected without a measurement, since a failover can hold the watermark for longer than any delay that
fits in memory. The recount instead takes the job's own rows as proof of its watermark, and only then fetches the input's
end offsets. A backlog offers no such proof for its middle, so there a lookahead in bytes applies. Bytes suit better than
time, because an outage appends nothing and so costs nothing.

## Latency apart from the recount

One set of consumers for both would halve the fetched output, but then the recount's flow control would pause the
consumers that take timestamps. The latency monitor has its own consumers, and the recount became three phases without
queues: read exceptions, read input and rows, advance the horizon. This was reasoned, not measured. The recount's
collections paused for tens of milliseconds each, so the benchmark runs the two as separate processes.

## Cost of the recount

The input was 30M events, 16% of them late because the host was overloaded, with 73M rows and 4.9M exception rows.

| step | observation |
|---|---|
| first version | 315 s of CPU. A set of triggered keys was reused; one millisecond with many late records enlarged it, and iterating it took 15% of the samples from then on |
| a new set per window; exceptions parsed by several threads | that 15% left the profile. 341 s of CPU, so the host's noise exceeded the gain |
| one table entry for all sizes of a key, prefetching loops, received rows queued by time | the row matcher's table fell from 12% to 3% of the samples, and the count tables from 10% to 3%. 317 s of CPU |
| the parallel collector instead of G1 | 306 s of CPU and 12 s of pauses, against 9 s; not adopted |

In the last profile, Java code other than exception parsing took about 3 µs per event, with no method above 3%. Garbage
collection took 26%, and compilation 11%. Exception rows are objects and cost about 5 µs each, so a late share of several
percent is a large part of the run. On a quiet host it took 2.3 to 3.7 µs per event. Live at 2M events/s for 60 s, it used 5.6 cores and stayed 20 to 28 s behind in a 28 GiB heap.

## Cost of the load

The generator sent 2M events/s with four producers at a schedule lag P99 of 13 to 29 ms, and 8.1M events/s with eight
producers when asked for 10M, both to its discarding endpoint. A wrong guess was that `Math.pow` for the Zipf ranks would
matter: it is not among the top 25 methods. The stock producer's I/O thread has 61% of the samples, mostly in completing
each record's future, which it does with or without a callback.

A list of acknowledged offsets would take gigabytes in a long run, and one checksum per partition would be void after one
failed send. A checksum for each block of 16,384 offsets confines that to one block.
