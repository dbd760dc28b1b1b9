# F45: a reader that started mid-input picked other canonical copies

Model testers found it. With ids that recur with new event times, a job with `start_from`, an added stage and a continued backfill differed from a job that ran all
along. The continuation emitted ids twice within the retention.

**Cause.** Whether a copy is canonical depends on the previous canonical copy, without bound. A reader read back one retention.

**Fix.** A reader checks its read-back (`StartCheck`). If no duplicate in it has an event time after its canonical copy, the ids do not depend on earlier
input. Otherwise the coordinator starts it again at the earliest retained offsets. No barrier passes the reader's start before that time is committed, and a
report of ambiguity stops all commits, so no row depends on the first reading. If retention has deleted the topic's beginning, a permanent `Coverage`
line says that rows may differ. `verify` now recounts all input too. Definitions of release 0.4.0 keep their read-back (`ReadBack.UNCHECKED`).

**Rejected.** Always reading everything makes a job with unchanged copies read a day of input for each added stage. Renewing an id with each copy changes
stored rows.

**Tests.** `CompleteRowsTest.readersThatStartAmidRecurringIdsPickTheSameCanonicalCopies` and `jobThatStartsAmidRecurringIdsReportsTheirDeletedCopies`.

**Cost.** The read-back is two retentions instead of one retention and one window, if that is longer. A job with `start_from` also reads `failover_timeout` and
one minute more. One copy with a new event time in the read-back makes the reader read all retained input, also in a rebuild of lost state.

**Remaining, by reasoning.** A late, unchanged duplicate of a copy whose own predecessor is unread is not taken as evidence, because ordinary resent copies look
the same. And a continuation whose ambiguous input is deleted can still repeat an id; its `Coverage` line reports that its rows may differ.
