# A gzip file with a damaged later member was read as complete

**Found by** a model tester, as a lead: exit code 0 for a file that is cut inside a later member's header, or followed by plain text.

**Cause.** The JDK's `GZIPInputStream` takes any error in a later header for the end of the input.

**Fix.** `TextInput` uses the stream of Commons Compress, which Avro already depends on.

**Test.** `RunCommandTest.readsGzipAndNamesOtherFormats`.
