# Leaving held input in the log

**Problem.** A source learns that a held watermark has advanced only by reading on, and it pushed everything that it read. With two workers of 256 MiB and 25,000 events/s of 650 bytes,
a hold after a log node's kill made the job `FAILED`, and `job resume` ended both workers. Budgets also counted compressed bytes. Separately, a backfill's watermark followed the
event times that it had read, so a real export in its published order had 58,980 of 60,177 rows wrong or missing.

**Principle.** Both are input whose watermark is known only further on in the log. So the scan is separate from the push. Beyond a budget, the scan keeps a checkpoint and a smallest
effective time for each range of offsets, and a second cursor reads a range again when the job's watermark comes near. A backfill is a hold that lasts until the end offsets.
[Architecture](../../docs/architecture.md#backlogs) has the steps.

## Options that were not built

| option | why not |
|---|---|
| stop fetching at the budget | the event that ends the hold lies behind the backlog, so the job would never advance |
| let the log compute watermarks | they depend on the job file and on decoded event times |
| spill or sort on the workers' disks | workers have no data directory, and the log already stores the records. It would save the passes over shuffled input |
| always scan first and push second | every record would be decoded twice, also without a hold |
| a histogram for each partition, as before | their errors and their memory add up. One for each member also replaced the per-partition shares with one time limit |
| a backfill watermark that stays at its minimum | every exception row would have one effective time, so a wrong schema would put the whole input into one epoch. It counts batches instead |

## Measurements

All are from one 32-core host that other work kept at a load average of 25 to 70, so differences below about a third mean nothing.

Two workers with 256 MiB of heap, three log nodes, JSON, one run each. Nothing was recounted in these; `BacklogTest` compares the rows of smaller cases.

| input | result |
|---|---|
| 25,000 events/s of 650 bytes; a log node and a second producer are killed, and the watermark is held for 45 s | no restart; state stays at 22 MiB while 560,000 records wait in the log; caught up within 11 s |
| resume on 1,500 records of 1 MB, which zstd stores in 0.5 MiB | caught up within 20 s |
| backfill of 1M events in random order over three years | finished within 15 s |

Two workers with 3 GiB, the example job at parallelism 2, and a backlog of 8M events from `gangway load --rate 400000 --duration 20s`. These are the last two of three jobs on each cluster:

| version | live drain, s | workers' CPU, s | backfill, s | workers' CPU, s |
|---|---|---|---|---|
| 0.2.0, whose backfill makes the retried copies late | 4.0, 3.6; 4.4, 4.7 | 16.7, 14.7; 17.3, 17.8 | 4.1, 3.7; 4.3, 4.5 | 16.9, 15.8; 18.5, 17.5 |
| ranges only | 3.5, 3.2; 8.7, 5.1 | 15.5, 16.0; 16.7, 16.9 | 6.9, 7.8; 11.9, 12.0 | 25.5, 26.2; 26.7, 25.4 |
| ranges and outliers (kept) | 4.5, 4.1 | 17.3, 18.9 | 5.1, 4.8 | 19.8, 21.0 |

## What failed

- **Wrong guess:** the standard load is sorted, so its backfill would be read twice. It has 1% of copies up to 30 s old, so every range within 30 s of the watermark was due in every pass.
  A range now keeps up to 16 sample times, and its first read also pushes what lies one interquartile range below their first quartile. On 40 budgets of input, `RangeReaderTest` counts these reads
  of each batch after the scan:

  | share of old records | without outliers | with |
  |---|---|---|
  | none | 1.0 | 1.0 |
  | 10% | 6.4 | 3.4 |
  | all, which is shuffled input | 23.4 | 20.3 |

- The old histogram's samples of 4 KiB had been the smallest epoch by accident. With finer samples, a simulated loop of 32 KiB released less than its input rate and never caught up. An epoch is now at least 16 KiB.

## What remains

Records with one effective time must be in memory together, because the canonical copy is chosen among them. All late records and exceptions of one hold have the held watermark as their effective time.
