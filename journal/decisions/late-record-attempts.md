# Attempts at the open late records of class 1

Each remedy was a prototype in the log, and none was kept. The bugs and their expected failures stay open.

Each row is one run of `tools/fault-matrix/run` with stock Java producers, and with added faults for K4 and F108.
Two clusters shared four cores, each with one worker, one coordinator and only the C1 compiler. So the figures are rough.

## K4: a silence after every restart of all nodes

**Attempt.** A restarted leader reported `SILENT_NODE` until 31 s after its shard's last entry.

The fault dropped resets and FINs from the Kafka ports, stopped all log processes for 0.5 s, killed them, and started them 2 s later.
The load was `java-keyed --rate 500 --producers 4 --partitions 6`, with the default `max_out_of_orderness`.

| log | longest acknowledgement, s | late records | stall, s | catch-up, s |
|---|---|---|---|---|
| unchanged | 30.5 | 0 of 32,482 | 81.8 | 81.8 |
| prototype | 30.6 | 0 of 33,577 | 33.9 | 42.0 |

The prototype's hold covered the clients' timeout. But the control had no late record either, since it held for 82 s, so the pair proves no gain.
That hold was not traced. Its length fits a silence that began during the slow start of the nodes.

An earlier pair with the `standard` load stalled for 83 and 35 s. No acknowledgement took over 16 s, and its starved clients sent records late before the fault, so it says nothing about K4.

**Not kept.** `cluster stop` kills too, so every restart would stall for about 34 s. The system tests were not run with that. The remedy remains plausible.

## F108: nodes that compare producer ids

**Attempt.** The nodes shared each producer's last append time through a mapped file, which is the best case for any protocol between them.
A shard's read clock waited for a silent frequent producer until it had appended on any node, for at most the read clock's limit of 1 s.

The load was `java-keyless --rate 1000 --producers 2`, and its process was stopped five times for 400 ms.

| log | late records | missing rows | longest stall, ms |
|---|---|---|---|
| unchanged | 1,800 of 39,131 | 2,977 | 395 |
| prototype | 374 of 39,220 | 619 | 1,018 |

**Not kept.** A fifth of the late records remained, and results stalled for longer than any pause. Neither was traced, and the latency without pauses was not measured.
A likely cause of the remainder is a backlog that moves to a shard which did not wait for that producer.

## F70: refusals for 300 s of a silence

**Attempt.** `MAX_REFRESH_SILENCE_MS` was 300 s instead of 70 s.

The run was `java-keyed partition-permanent --rate 3 --producers 60 --partitions 6 --after 40`, with the default `max_out_of_orderness`. The two runs had different seeds.

| log | late records | their event times, s into the silence | their delays, s |
|---|---|---|---|
| unchanged | 4 of 622 | 85 to 105 | 8 to 15 |
| prototype | 3 of 627 | 73 to 92 | 8 to 9 |

**Not kept.** Late records remained, and the sample is too small to show a gain. A refusal cannot reach a producer whose first request goes to the silent host.
By the reader's rules, each refusal after the hold would also stall results for `retry_timeout`.

## Not attempted

No prototype ran for [the first new producer](../bugs/late-records/bug-short-lived-producers.md) or for [a starved producer](../bugs/late-records/bug-starved-producer.md).
