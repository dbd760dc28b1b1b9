# K30: log events stayed on the heap for the topic's retention

**Found by** reasoning. Each close of a producer is an event too, so their rate had no limit.

**Fix.** A segment drops its events together with its batch index, and a fetch reads them from the index file, which had them already. Only its last fault report stays.

**Cost.** A read of old input also reads the summaries of the segments that have events.

**What failed.** The log's warm-up fetched from clock 0 on a disk that discards files, and no longer finished. It now passes its clock on, as a worker does.

**Test.** `LargePositionTest.eventsOfOldSegmentsAreReadFromTheirIndexFiles`.
