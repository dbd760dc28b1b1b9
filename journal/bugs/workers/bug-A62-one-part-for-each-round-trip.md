# A62: a large changelog step took one round trip for each part

**Found** by an audit of changed tests. After [seeds 540 and 4001025 timed out](../tests/bug-seed-540.md), all seeds with rules had been given ranges of 1,600 bytes instead of 400.

**Cause.** Two writers' parts have equal positions and different entries. So a writer could send a part only once it knew that the log had accepted its previous one.

**Fix.** From cluster version 8 on, a part has an id and names the one before it (`LinkedAppend`). The leader remembers the last part of each partition with its connection (`AcceptedParts`), and refuses a part that names another.
It stores nothing: a new leader refuses the parts in flight, and the writer continues after its last accepted one (`StepParts`). Without that, each `RETRY` would start a step of any size again.

| option | why not |
|---|---|
| the first part reserves a block of counts | no new message, but each step still takes two round trips |
| remember only the connection | two attempts share it, and a delayed copy of a part may follow the same writer's next try |
| random counts | 31 bits collide, and must also rise |

**Wrong guess:** that this was all. Seed 4001025 still timed out, with a current changelog and rows at 0.6 times real time. Its spilled windows had a budget of 9 bytes for a read, so they also *read* one part for each round trip.
A larger queue for lagging key groups changed nothing. A changelog read now asks for at least 1 KiB.

**Tests.** All seeds have ranges of 400 bytes again, and 540, 4000620 and 4001025 pass. `ChangelogPartsTest` races writers of both versions, and `CompetingPartsTest` counts commits and repeated parts.
