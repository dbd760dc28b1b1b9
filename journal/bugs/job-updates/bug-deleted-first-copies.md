# A reader that starts amid recurring ids cannot know the deleted copies (open)

It is what remains of [F45](bug-F45-ambiguous-read-back.md). The reader's `Coverage` line says that its rows may differ.

**Why no fix is possible.** Let an id recur with a new event time every 0.6 retentions. Every second copy is canonical. Whether those are the even or the odd ones depends
only on the first copy. Two topics that differ only in that copy have the same retained input once it is deleted, and different right rows for as long as the id recurs.
A new job has nothing else to read. An added stage could ask its job, but the job keeps its ids for one retention, and a window may be longer.

Renewing an id with each copy would end the dependence, but changes the rows of stored input.

`CompleteRowsTest.jobThatStartsAmidRecurringIdsPicksTheSameCopiesAfterTheirDeletion` is an expected failure.

**Specified in 0.6.0** in docs/semantics.md. `CompleteRowsTest.jobThatStartsAmidRecurringIdsReportsTheirDeletedCopiesAndDeduplicatesTheOthers` replaces the expected failure.

**Open as deleted-first-copies.** In 0.7.0 the expected failure is back beside that test, since a place in the manual is no fix.
