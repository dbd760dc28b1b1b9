# Expressions, baselines and composite ids

## Problem

Of fifteen common velocity rules, six could be written. The others need a key that is computed, a ratio, a comparison of an event with the key's
earlier events, or an id of two fields. Each result must be exact in rows, lookups, corrections and spilled state.

## Division

| option | result |
|---|---|
| integers divide to an integer, as in PostgreSQL | `declines / count > 0.5` is silently never true. JSON has no types, so `10` and `10.0` would divide differently |
| a double, as in DuckDB | `1 / 3 * 3 = 1` depends on rounding |
| a decimal with a fixed scale | the same, at another digit |
| **a fraction** | exact. `Fraction` replaced the unscaled long and the `BigDecimal` of `FieldValue`, and allocates only beyond 64 bits |

A PostgreSQL user writes the hour as `t / 3600000 % 24`, which as a fraction is almost never an integer. The validator refuses a remainder of a quotient, and a quotient as a key,
and names `FLOOR`. `HOUR`, `DAY` and `MONTH` are in UTC, since a zone's rules change with the JDK and a replay must not.

An exception names an input record, and a row has none. So a division by zero in `having` cannot be reported. The validator requires `NULLIF(x, 0)` there, unless the divisor cannot be 0. An included
field that `having` cannot use is reported by the source, which evaluates each test with 1 for every result (`HavingCheck`).

`LIKE` returns only to the last `%`, so it takes at most the product of the two lengths. The verifier has another algorithm, with a set of prefixes.

## The other events of a key

An average that includes the event hides it: of n values, none is more than (n - 1) / sqrt(n) deviations above the average, so with fewer than 11 a rule for three deviations never fires.

| option | result |
|---|---|
| subtract the event's own value | impossible for `min`, `max` and `count_distinct`. Two rows of one key and millisecond differ, so a correction cannot say which it replaces |
| order the events of a millisecond by their offsets | entries would need the offset, and could no longer be summed |
| **leave out the row's millisecond** | one mechanism for every function, and SQL's `RANGE ... 1 PRECEDING`. Its cost: events with equal times do not see each other |

`AggregateTable` saves a key's results before it adds the slide's first entry, and the row reads those. Nothing is stored, so undo, restores and snapshots did not change. A lookup has no event of its own, and reads
the totals. Defining it by the rows' rule would have needed stored results, and would have left out an event only if it happened to be in the last millisecond.

`previous` is then the latest value of those events. It needs one element for all sizes, since older events leave first. Like a maximum it has no inverse.

With `having` on an included field, one of two events of a millisecond may get a row, and a correction of the key and window end cannot describe that. Such corrections have the included fields, as a part of their identity.

## Average and deviation

The count, the sum and the sum of squares have 64, 128 and 192 bits, so they are invertible and cannot overflow. An entry carries the value as a key, in 2 to 9 bytes. As addends the moments would take 40 bytes of every
entry in a window of 30 days. The cost is that only equal values of a hot key are combined.

A row has four more decimal places than the values. Comparing that rounded average was the first idea, and is wrong: after 3, 3 and 4, the amount 10 exceeds `3 * 3.3333`. `having` gets the exact fraction.
A root is exact if it is rational. An irrational one has no tie with a fraction, and `Moments` computes it with enough bits to be on the right side of any with a denominator of 62 bits.
That takes `BigInteger`s for each row. Evaluating both bounds in longs first would avoid them, but is right only for a test that is monotone in the deviation; it was not built.

## Composite ids

The source joins the parts to the JSON array of their texts, which is a string key. Deduplication, spilled ids and exceptions are unchanged. The parts' binary encodings would be about half as long, but every reader of an id would need the parts' types.

A part is often a window key, and the id is then null in exceptions. The simulation showed that the recount relied on that id to find the canonical one of late copies: 4 of 70 seeds were false mismatches. It now takes the id from the input record.

## Measurements

All on two cores of a host with a load average above 100, so a single figure is uncertain by a quarter.

`benchmarks/rules` found no difference from DuckDB 1.5.1 in any of the fifteen rules, for 2,000, 200,000 and 2M events; in the last, each rule had 3,447 to 603,388 rows. With `job run`, a rule
took 1.2 to 1.6 s for 2,000 events, and 4.5 to 11.4 s for 2M. The slowest is the one that compares with a deviation.

`benchmarks/jmh/run PipelineBenchmark.runBarrier -p eventsPerMs=60 -p keyGroupCount=8 -p options=OPTIONS`, in ns per event. Deduplication did not change, so it shows the noise.

| options | source | deduplication | cards | merchants |
|---|---|---|---|---|
| `STANDARD`, before | 196, 207, 203 | 346, 373, 362 | 387, 408, 408 | 175, 183, 189 |
| `STANDARD`, after | 162, 201, 166 | 306, 429, 300 | 337, 446, 331 | 150, 194, 147 |
| `SUM+DECIMAL+FILTERS`, before | 329, 406 | 406, 483 | 722, 835 | 304, 360 |
| `SUM+DECIMAL+FILTERS`, after | 421, 437 | 524, 489 | 843, 837 | 359, 364 |
| `SUM` | 298 | 541 | 901 | 371 |
| `AVG` | 303 | 560 | 1,030 | 590 |
| `STDDEV` | 283 | 550 | 1,150 | 669 |
| `PREVIOUS`, with the time since | 255 | 378 | 1,036 | 549 |
| `INCLUDE` | 290 | 457 | 582 | 439 |
| `INCLUDE+OUTLIERS` | 569 | 624 | 3,714 | 3,626 |
| `HOT_CARD+SUM` | 244 | 383 | 422 | 325 |
| `HOT_CARD+AVG` | 243 | 375 | 628 | 497 |

Relative to deduplication, the main job and the former rules are no slower. A comparison with a deviation costs about four times a plain `stddev`.

The fifteen rules also ran as one job on three workers, with librdkafka, 1% late records and a worker's kill. The rows, 7,003 corrections and 18,173 lookup answers equalled the recount.
An Avro job with the new aggregates, computed keys and a composite id took 1.56M events on two workers of 128 MiB. Its state fell from 133 to 52 MiB when it spilled, both workers were then killed, and its 357,809 rows were exact.

## Size

The aim was 1,500 production lines, and the result is 2,650, of which the verifier has 720 and the job file's parser and validator 530.
