# One log node of an abandoned history replaces the current topics

**Found by** a model tester. A node that had joined after a cold copy started after that copy's restore. The coordinators waited, and the consent lost a topic of 1,000 records, which another topic then served.

**Cause.** `RollbackRecovery.findNewestCopy` compares `servedVersion` across forked histories, so the one with more changes wins against the intact coordinators and all other nodes.

**Open.** No fix has been tried. Copies now list their terms, which shows a fork. A copy could lose to one that has served in a term that it lacks.

**Test.** `MetadataRollbackTest.logNodeOfAnAbandonedHistoryReplacesNoCurrentTopic`, an expected failure.
