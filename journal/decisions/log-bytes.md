# The bytes that the log writes

## Problem

Three replicas wrote 455 bytes per event in 0.2.0. Shorter barrier intervals make smaller batches, so we expected headers to matter.

## Measurement

The example job on 3 workers with 12 key groups, at 40,000 events/s with 800,000 cards and 20,000 merchants: each member has the rate and the key groups of one of 150 at 2M events/s.
A key group's batch had 72 events, and a producer's 21. The segments of one replica were parsed after 1M events; two runs agreed within 0.1 bytes in total.

| per event and replica | bytes | size with LZ4 | with zstd level 1 |
|---|---|---|---|
| input | 36.1 | | |
| unique rows | 35.9 | 91% | 85% |
| card counts | 23.1 | 82% | 63% |
| merchant counts | 9.7 | 76% | 58% |
| changelog of ids | 18.1 | 102% | 101% |
| changelogs of windows | 7.6 | | |
| batch headers: input, rows, changelogs | 3.4, 2.1, 2.9 | | |
| range and entry headers, clock entries | 1.7 | | |
| total, without indexes | 140.5 | | |

An index was 1.3% of its segment. Three replicas so write about 427 bytes.

## Decision

Nothing was changed. The guess was wrong: all headers are 7%, and three quarters are the input and the rows that the job file asks for. The gains below are computed from the table.

| option | gain | cost |
|---|---|---|
| one changelog batch per append | 1.2% | every entry is encoded again |
| LZ4 for rows | 7% | 155 ns per event, against about 1,000 in operators; some clients need another library |
| zstd for rows | 13% | 460 ns per event |
| restore ids from the unique topic | 13% | a restore decodes rows, and a user's retention setting decides whether state survives |
