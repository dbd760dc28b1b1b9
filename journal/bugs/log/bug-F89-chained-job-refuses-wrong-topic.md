# F89: with a chained job, an idle topic was refused for space

**Found by** a model tester: an idle topic of 48 MiB was refused before the topic whose job's output filled the disks.

**Cause.** `DiskBudget` took a reader's pin on an output topic for a pin on the reader's changelog. The bytes of both jobs then counted towards no topic.

**Fix.** `JobInputs` maps job ids by changelog pins only, and follows a chain of jobs to its input topic.

**Test.** `DiskSpaceTest.outputThatAnotherJobReadsCountsTowardsTheInputOfItsWriter`.
