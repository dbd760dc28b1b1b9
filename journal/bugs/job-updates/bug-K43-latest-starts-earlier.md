# K43: start_from: latest starts earlier with a long max_out_of_orderness (open)

A model's review found it. Above 2 s, the job starts earlier by the excess, and emits rows of events from before the submission. Those rows are right.

**Why it stays.** A job's rows begin at one effective time S. A record that is sent when `job submit` returns, at time T, is on time down to
T - `max_out_of_orderness`. It has its rows only if S is at most that. No earlier event has a row only if S is at least the time of the submission. Both hold only if
the command waits for all of `max_out_of_orderness`, which may be hours. Extra right rows are the lesser harm than missing ones, and a time in `start_from`
gives an exact start.

Selecting rows by append time does not help. Two on-time events with one key and one event time, one appended before the submission and one after it,
share a single row, which would be both required and forbidden.

`CompleteRowsTest.latestEmitsNoEarlierEventWithALongOutOfOrderness` is an expected failure.

**Specified in 0.6.0** in docs/semantics.md. `CompleteRowsTest.latestStartsEarlierByTheOutOfOrdernessAboveTwoSeconds` replaces the expected failure.

**Open as K43.** In 0.7.0 that test ends with the expected failure again.
