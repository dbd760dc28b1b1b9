# F46: a reader that started inside a backlog made records late

Model testers found it. A job with `start_from` had 17,207 of 19,817 rows wrong, and an added stage 1,119 of 3,593.

Only a reader that has seen a backlog begin holds the watermark for it, and a backlog has no bounded length. A reader now takes it as evidence if the first
eight batches that it sees of a running producer are all late (`BacklogDetector`), and reads all input as for [F45](bug-F45-ambiguous-read-back.md).
A producer that is always late causes that too, which costs only time.

`CompleteRowsTest.readersThatStartInABacklogHoldTheWatermarkForIt` shows it. Its first version drained too slowly for its `failover_timeout`, so the
reference job lost its hold as well.
