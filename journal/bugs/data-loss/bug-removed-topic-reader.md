# removed-topic-reader: readers of a removed topic kept wrong rows without a `Coverage` line

**Found by** a model, in the code of [the previous fix](bug-removed-topic-reader-gets-no-successor.md). The second case was found while fixing the first.

| case | cause | fix |
|---|---|---|
| the writer is a backfill | its successor got no bootstrap, on the assumption that a second reader would end at other offsets | a bootstrap inherits the end offsets, so the exclusion was deleted. The reader gets a successor |
| a later loss was accepted first | the first successor started after the removal, so the topic still belonged to its predecessor, whose readers were not listed | `Successors.isRemovedTopic` includes the predecessors' topics. Jobs are replaced in the order of their chains, since that reader's id is below its writer's |
| the schema has lost a field of the stage, or a backfill finished before the removal took effect | no successor can compute the topic | every job that reads it, also through others, has a `Coverage` line, which the command prints too |

**Tests.** `DiscardedStateTest.readerOfABackfillsRemovedTopicFollowsThatTopicsSuccessor` and `readerOfARemovedTopicFollowsThatTopicsSuccessor`, and `SchemaRegistryTest.readersOfARemovedTopicWithoutASuccessorNameItsRows`.
