# G44: an update of a reader did not return while its writer was stopped

**Found by** a model tester (`replay/reader-update-waits-for-writer`): no answer after 240 s.

**Cause.** After a lookup the switch needs 5 s of event time. The wait for it was bounded, but not that for the bootstrap, which starts only after the switch.

**Fix.** The command waits for a bootstrap only after the switch. Any other wait of `job update` or `job resume` ends after 60 s with the job's status. An update still needs its fence confirmed,
since producers may send a new field once it has returned.

**Tests.** `BlockedUpdateTest`.
