# F16: offsets within their limit ended a coordinator at a backup or start

**Found by** a model tester, with 98% of the 64 MiB of offsets and the 384 MiB heap of a local cluster.

**Cause.** The encoded metadata was copied as a byte array several times: in the codec, the checksummed file, the backup, its Base64, the responses to the other founders, and the payload that repairs a damaged snapshot.

**Fix.** No encoded snapshot is in the heap. The state machine hands out an immutable view that shares the state's objects, and the view is streamed to files, off the event loop. Founders fetch the file in chunks, and a backup
is streamed from a file as the same Base64 string. Three more copies of the same kind are gone:

- The leader's proposed and committed state share the objects of each command.
- The offsets of a snapshot of an earlier version are decoded directly, not through a JSON tree.
- The limit counts an offset's metadata in UTF-8. It counted characters, which permitted a snapshot of 192 MiB.

**Cost.** A snapshot is encoded twice, once for its checksum. A founder keeps its initial snapshot in one more file. A backup needs twice its size on the active coordinator's disk, and its request has a timeout of 60 s instead of 3 s.
A read error while a coordinator loads a snapshot that it has just verified halts it.

**Test.** `LargeMetadataTest.LargeState` starts three directories of 0.4.0, on which 0.4.0 runs out of memory, then takes a backup and restores it.
