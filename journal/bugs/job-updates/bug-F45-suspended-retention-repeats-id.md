# F45: the fix of F41 let a continued backfill emit an id twice

**Found by** a rerun of F45's reproduction on a busy host: one id was emitted again after 1.5 s, with a retention of 10 s. One of five further runs repeated it.

**Cause.** The [fix of F41](bug-F41-continued-backfill-expires-events.md) holds the retention's limit still from the backfill's submission on. But the backfill may have events after that time: its end offsets
are read a little later, and a producer's clock may be ahead. In the captured run, it emitted a copy 10,396 ms after the previous one, 514 ms after its submission. The continuation's
read-back took that copy for a duplicate, and so emitted the next one.

The first guess was that the read-back classified a backfilled record as late. It does not.

**Fix.** Below the end of the backfill's rows, canonical copies are selected with the backfill's own retention. The suspension only keeps the ids. `verify` does the same.
The retained ids may now hold two entries of one id, so a restore within the suspension indexes them with lookups.

Starting the suspension `max_clock_skew` later was rejected: with a shorter retention, prompt new events would expire again.

**Tests.** `UpdatedSettingsTest.continuedBackfillKeepsACanonicalCopyFromAfterItsSubmission`, `IdSetTest.restoreFindsTheNewestCopyWithinASuspendedRetention`, `IdTableTest`.
