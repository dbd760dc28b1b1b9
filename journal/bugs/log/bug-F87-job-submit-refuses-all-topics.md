# F87: a job on a large topic made the log refuse every other topic

**Found by** a model tester: after a backfill of a topic that filled 40% of the disks was submitted, 70 of 157 writes to an unrelated topic were refused.

**Cause.** `DiskBudget` subtracted twice the unprocessed input from the free space of all topics. A new pin makes a whole topic unprocessed at once.

**Fix.** That estimate limits only its own topic. Several topics may now count on the same free space, which is safe because [jobs wait for space](../job-updates/bug-F88-backfill-fills-disk.md).

**Test.** `DiskSpaceTest.newPinOnALargeTopicRefusesNoOtherTopic`.
