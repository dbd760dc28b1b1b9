# The reader of a removed topic got no successor

- **Found by** a model tester. The topic had a successor, but its reader kept 337 wrong rows, without a `Coverage` line.
- **Cause:** `Successors.listReaders` omitted every reader of a removed topic.
- **Fix:** such a reader is replaced if the writer's successor computes that topic again from the first row that the loss affects. The reader's successor starts after that bootstrap (`JobView.awaitsWriter`), whose rows are below the writer's watermark.
- **What failed:** only selecting the reader. A submission is refused during its input's bootstrap, so the command could not accept the loss.
- **Same kind:** [removed-topic-reader](bug-removed-topic-reader.md).
- **Test:** `DiscardedStateTest.readerOfARemovedTopicFollowsThatTopicsSuccessor`.
