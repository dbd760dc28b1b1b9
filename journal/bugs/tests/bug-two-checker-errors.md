# Five unexpected ids and six repeated exceptions were errors of a tester's checker

**Found by** a tester's random runs on real processes, with a writer and a reader of its unique rows. Both runs were repeated on the same commit, 510f43a3, with a checker that prints each mismatch.

**Five ids that the reader had and its input lacked.** Some events were up to 30 s ahead of the clock, and a job emits an event when its watermark passes it. The checker read the writer's topic, and the reader's a few seconds later.
The repeated run had six such ids, and the printed ones had event times between those two reads. After the watermark had passed the last event, both topics had the same 38,440 ids, once each, and every row equaled the recount.

**Six repeated exceptions of a reader's successors.** The checker identified an exception by partition, offset and reason. Each successor of the reader reads a new topic, whose offsets start at 0.
The repeated run had one such pair: two events, 137 s apart, at offset 1000 of partition 1. The reader had 612 `late` exceptions with 612 distinct ids, the same as its writer's. In the first run, both had 900.
The rows that differed in these runs lacked deleted input, and `Coverage` named all of them ([G26](../data-loss/bug-G26-false-overlap.md), [G29](../data-loss/bug-G29-unreported-correction-limit.md)).
