# The size of an export's transaction

**Problem.** A transaction had up to 8 MiB for each thread, and [never committed](../bugs/bridges/bug-export-backlog-exceeds-transaction-timeout.md) over a slow link.

**Decision.** The threads share a `TransactionBudget`. Its limit starts at 64 KiB in each session, grows by half with each full transaction, and falls to what Kafka accepts in 2 s plus the shortest commit.
A poll ends at that limit, and polls are admitted in their order of arrival. A position still covers whole polls, so the proof of exactly-once is unchanged.

| option | outcome |
|---|---|
| a small fixed limit | rejected on paper: each commit costs round trips, which lowers the rate to a fast Kafka |
| a share of the limit for each thread | rejected on paper: each thread may add a row of 1 MB, and a single busy partition would get only its share |
| end a transaction by time | rejected on paper: a send returns before Kafka has the record, so 32 MB are buffered at once |
| doubling the limit | rejected on paper: a quota admits a burst of 10 s, and the next transactions would be throttled for about 30 s |

**Measured,** with four threads on four cores that other work shared:

| case | before | after |
|---|---|---|
| 10,000 rows of 4 KB at 250 KB/s | 0 after 200 s | all, at about 240 KB/s, with no retry |
| a quota of 256 KiB/s, with a standby | not measured again | 98% and 93% of it, with no takeover |
| 2 million rows of 80 bytes to a local Kafka, with only the C1 compiler | 19.8, 16.5 and 14.7 s | 22.2, 15.9 and 16.1 s |

The last row's runs alternated, and differ by less than their spread. They include the limit's growth, which takes at least 15 transactions to reach 32 MB.

**What failed.** The first run under the quota had one takeover when the throttling began. The probable cause is a position that was created before the throttling and arrived after the heartbeat that announced it.
A standby now keeps the announced silence after such an older record (`AnnouncedSilenceTest`). An overloaded host could have caused that takeover too.

**Limits.** An abrupt loss of bandwidth can cost one transaction timeout. A single row must still pass within that timeout. The headers of a record without a value are not counted.
