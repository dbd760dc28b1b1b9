# F15: after a few thousand offset commits, the coordinators could not start

**Found by** model testers. One consumer committed 2,048 partitions 2,000 times, and each later start ended with `OutOfMemoryError`.

**Cause.** A snapshot was due after 8,192 entries of any size, and a start read all stored entries into the heap, those behind the snapshot too. The replay also had a timeout of 5 s.

**Fix.** A start keeps only the location and checksum of each entry (`StoredContent`). The replay reads one entry at a time, from its own disk or from a peer in chunks of 1 MiB, and has no timeout.
A snapshot is also due after 32 MiB of entries. An entry has at most 256 KiB ([F22](bug-F22-oversized-command.md)), so the 1,024 entries that stay behind a snapshot have at most 256 MiB, on disk only.

**Not sufficient.** Earlier snapshots alone would not start the directories that 0.4.0 has left.

**Cost.** More frequent snapshots under large commits. The recovery service between coordinators has version 3.

**Tests.** `LargeMetadataTest.LongLog` starts a directory of 0.4.0 with 400 commits of 0.8 MB, on which 0.4.0 runs out of memory. `LargeEntriesTest` checks the snapshot.
