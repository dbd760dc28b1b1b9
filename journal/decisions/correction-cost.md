# The cost of a late producer

Status: implemented. [Architecture](../../docs/architecture.md#corrections) has the steps, and [corrections](corrections.md) the first design.

## Problem

A run read its key group's largest window, and the lateness, from the log. While records kept arriving late, each key group did that every second. It doubled the workers' CPU time.
With a window of 30 days a run read 80M entries, so corrections lagged by hours.

## Roofline

A late event changes the rows of its key between its event time and its effective time. Those depend on the entries that enter or leave a window meanwhile: the lateness, once for the
window's end and once for each size. Every other entry is in all of those windows or in none. For the example job and 10 s of lateness that is 30 s of the late keys' entries, instead of 70 s of all.

## Design

| part | what it removes |
|---|---|
| `BaseTotals`: the key group's current totals, less the entries that the run has read | the inner part of a window, whatever its length |
| `HistoryCache`: what runs have read, indexed by key | the repeated fetches, and the entries of other keys |
| sums for each key and slide in that cache | nine tenths of a hot merchant's entries, since the changelog sums only within 10 ms |

A late entry is stored at its effective time, but leaves a window by its event time. So one that expires during the corrected range can lie in the inner part. The state therefore keeps a bound
of the lateness in its window (`LatenessBound`, also in snapshots), and each edge is read that much further. With that bound disabled, the property test did not terminate.

| option | result |
|---|---|
| keep expired late events in the state for `max_lateness` | not built: up to 200 bytes each, and a restore would have to read that much more |
| one summed entry for each gap | not built: a sum has 128 bits and a deviation more, so no entry can hold them. Copying an accumulator's words works for all that are sums |
| scan the window's entries in memory | not built: it still visits every entry in each round, and long windows are not in memory |
| evict the least recently used segment | not built: runs read in cycles, so a cache that is slightly too small would never hit |

## Measurements

`PipelineBenchmark` with the option `LATE_PRODUCER`: 40K events/s in 8 key groups, of which a fortieth is 10 s late. The changelog is in memory, so a fetch costs no message. Each figure is the time of
the corrections divided by that of all other operators, in the same run on a busy host.

| version | ratio |
|---|---|
| before | 7.0 |
| with the cache, and the totals only where they halve the range | 5.3 |
| with the totals wherever they shorten it, sums in the cache, and a cheaper lookup of keys | 2.1 |

**We expected the cache alone to give a factor of 30, and it gave 1.3.** Late events have the skew of all events, so the late keys are the hot ones, and have about half of all entries.
Their replay was the cost, not the scan. The three changes of the last row were timed together.

The example job on 2 workers and 1 log node, with `max_out_of_orderness: 200ms` and 20,000 events/s. After 65 s a librdkafka producer added 500 events/s that were 10 s old, with the load's skew.
Nodes and clients shared 3 cores of a busy VM. One run of each version, in periods of 15 s; times in ms.

| | period | worker cores | log cores | row P99 | late record's row to its deletion, P50 and maximum |
|---|---|---|---|---|---|
| before | no late producer | 0.30 | 0.26 | 255 | |
| | its first period | 1.40 | 0.58 | 452 | 1,023; 2,333 |
| | the next two | 0.68, 0.66 | 0.44, 0.40 | 303, 294 | 752, 767; 1,464 |
| now | no late producer | 0.29 | 0.24 | 253 | |
| | its first period | 1.02 | 0.42 | 336 | 653; 1,517 |
| | the next two | 0.43, 0.46 | 0.33, 0.29 | 257, 258 | 607, 602; 1,224 |

`gangway verify` found no violation in another run of the new version. The first period is probably mostly compilation, as [before](corrections.md#measurements). Rows plus 84,192 corrections also equalled the recount with sums, an average, a distinct count, a window of one day and a worker's kill.
That window had only 85 s of events. A full one was not run on a cluster:
`CorrectionLimitsTest` shows that a late event in a window of one day reads under 12 of its 8,640 entries.

## Limits

- A minimum, a maximum, a distinct count and a previous value are no sums of words. Such a stage reads its whole window, and so does a removed stage, which has no totals. The cache helps while that fits.
- One record that is very late widens the edges until it has left the largest window.
- A hot key's rows in the corrected range are computed twice in each round.
