# An upgraded job restored no lost event for `max_clock_skew`

A tester upgraded a job of 0.4.0 without `event_time`, lost 20 emitted events, and sent them again. All 20 ids were in the unique topic twice.

**Cause.** A regression of [the replay for jobs with `event_time`](../job-updates/bug-repeat-without-event-time.md). A unique row lacks its record's append time, which selects the decoding rules.
So the replay skipped every row before `currentFromMs + max_clock_skew`.

**Fix.** The replay starts at `outputBatchTimesUntilMs` again. Without `event_time`, a row's timestamp is the append time. With it, `UniqueRowDecoder` decodes such a row under both rules.
It skips the row only if they give different ids, because a record that is still in the input could then be counted twice. The row's partition [now decides most such cases](../data-loss/bug-restored-row-decoder.md).

**Test.** `ResentInputTest.upgradedJobRestoresAnEventWithinMaxClockSkewOfTheUpgrade`.
