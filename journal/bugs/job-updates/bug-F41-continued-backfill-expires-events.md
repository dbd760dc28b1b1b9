# F41: a continued backfill dropped prompt events as expired

Model testers found it. With an `every_window` size above `deduplicate.retention`, 0 of 501 new events were emitted.

**Cause.** The continuation's watermark starts at the end of the backfill's rows, one window after its last event, and expiry is measured from it.

**Fix.** The continuation stores a former retention that holds the expiry limit still, from the backfill's submission until the watermark
has passed that end (`UpdateHistory.suspendExpiry`). Expiry and the retained ids use the same duration, so no id repeats. The classifier is unchanged, so
stored input keeps its classes.

**Rejected.** Measuring only expiry from the live watermark emits a resent copy again. A refusal makes users wait for a whole window.

**Test.** `UpdatedSettingsTest.continuedBackfillEmitsEachNewEventOnce`.

**Cost.** Ids are kept for up to one window longer. The new events are still `late`, as documented, and their rows wait for that end.
