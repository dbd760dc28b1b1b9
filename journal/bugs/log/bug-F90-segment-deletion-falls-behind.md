# F90: segment deletion fell behind a small size limit

**Found by** a model tester: a topic with a limit of 1 MiB held 523 MiB after 130 s at 7 MB/s.

**Cause.** A replica deleted one segment in each tick of 50 ms.

**Fix.** Each deletion starts the next. It computes the deletable position again, since a repair may have begun meanwhile.

**Test.** `DiskSpaceTest.deletesMoreThanOneSegmentPerTick`.
