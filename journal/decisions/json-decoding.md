# Decoding JSON, Avro and compressed batches

## Problem

The whole job should cost about 1 µs of worker CPU per event, and JSON input should reach half the rate of Avro. So JSON may
add about 1 µs, which also has to pay for larger unique rows and for JSON count rows. Garbage on the data path turns into
pauses, and so into tail latency.

## Options

`SourceBenchmark` (test sources of `operators` in release 0.2.0; `DecodingBenchmark` has replaced it) decodes the example job's events: about 31 bytes in Avro, and 140 in JSON.
Each figure is thread CPU time, the median of 31 passes, for each of three JVMs run alternately on JDK 17. The 32-core AMD
EPYC host had a load average of 30 to 60 from other work, which shows in the spread: trust the ratios more than the values.

| decoder alone | ns per event | bytes allocated |
|---|---|---|
| Avro, compiled from the schema | 75, 82, 87 | 0 |
| JSON, Jackson's streaming parser | 648, 719, 834 | 640 |
| JSON, `JsonScanner` | 381, 403, 403 | 0 |
| ISO times, Jackson and `Instant.parse` | 1616, 2033, 2053 | 2566 |
| ISO times, `JsonScanner` and a cache of recent minutes | 311, 339, 354 | 0 |

The Jackson variant does less: it assumes ASCII ids and handles no errors. One parser for a whole batch was not tried, because
a truncated value would run into the next one.

| whole source operator, batches of 50 | ns per event | bytes allocated |
|---|---|---|
| Avro | 96, 165, 166 | 1 |
| JSON | 291, 419, 457 | 3 |
| Avro, lz4 | 104, 176, 178 | 1 |
| Avro, snappy | 161, 170, 176 | 1 |
| Avro, zstd | 433, 447, 481 | 4 |
| Avro, gzip | 442, 450, 541 | 105 |

## Decision

`JsonScanner`, 250 lines that validate in place. Jackson would take two thirds of the allowance, and allocate 1.3 GB/s at 2M
events/s. Jackson still unescapes the rare escaped key, and a test compares both on 50,000 mutated values. The guess had been
about 100 ns for the scanner and 450 ns for Jackson; the gain is under a factor of two, and the profile is flat. The
end-to-end ratio of JSON to Avro was not measured here.

Snappy's and LZ4's framing is read by hand, with the libraries decoding the blocks: their stream classes allocate buffers for
every batch, of a size that the input declares. That was reasoned, not measured. gzip and zstd use the libraries' streams, and
create a context for each batch; reusing it is the next thing to try for small batches.
