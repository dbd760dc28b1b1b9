# chained-earlier-loss: a reader kept rows that count lost records after a second, earlier loss (fixed)

**Found by** a model that reviewed the fix of [removed-topic-reader](bug-removed-topic-reader.md), with a test that was meant for the second cause below.

**How it showed.** A loss was accepted for a writer and its reader. A second loss then began before the start of the reader's successor. The next successor started no earlier than the first, so the rows in between still counted lost records, without a `Coverage` line.

| cause | fix |
|---|---|
| only a job that reads the lost shard itself passed its earlier start on to its successor. The replaced readers further down were not visited | `Successors.selectJob` also selects the predecessors of each reader |
| the order of a chain came from the input topics, and the manual tells the user to delete the old ones. The reader of a removed topic could then be replaced before its writer | a replaced job has the position of its last successor |

**Test.** `DiscardedStateTest.chainedJobAndItsReaderStartBeforeAnEarlierLoss`.
