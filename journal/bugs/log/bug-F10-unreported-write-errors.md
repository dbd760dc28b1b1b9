# F10: `topic consume` exited with 0 although it could write nothing

**Found by** a model tester, with stdout on `/dev/full`.

**Cause.** `PrintWriter` and `System.out` keep only a flag for a failed write. `topic consume` took the flag for a reader that had left, and no other command read it.

**Fix.** `StandardOutput` keeps the exception, and every command exits with 1 after any failed write but a broken pipe.

**Test.** `TopicStreamsTest.failedWriteFailsTheCommandUnlessItsReaderHasLeft`.
