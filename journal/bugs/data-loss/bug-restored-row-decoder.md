# A lost event was not restored if its row's timestamp selected another decoder (partly open)

**Status: closed in 0.6.0.** A job now [ends at an accepted gap](../../decisions/successors.md), and its successor recounts the surviving input. The rest describes 0.5.0.

**Found by** a review of [the replay of unique rows](../job-updates/bug-repeat-without-event-time.md), and reproduced in the simulator only. After an accepted loss, a copy with a new event time got a second unique row.

**Cause.** A record's append time and watermark select its decoder, and a unique row has neither. `UniqueRowDecoder` used the effective time for both, and skipped the row in three cases:

- that time was on the other side of a schema update, and the other schema could not read the value;
- it preceded a registry's denial of the schema id;
- it was close to an upgrade, and the former and the current rules gave different ids.

**Fix.** The row proves that its record was valid, and its partition is the key group of its id. So the replay ignores an earlier denial, and tries the job's other schemas until one gives an id of that key group.
The key group also decides between the two rules. No stored format changes.

**Open (ambiguous-unique-row).** Two decoders may both read the value, with ids of one key group. Then a record that was appended before the change and one after it leave the same row: no key, and equal value, timestamp and partition.
So the rows cannot decide, and the input is lost. If the two rules give different ids, the row is still skipped: a wrong id would count a surviving record twice.
If two schemas differ in a default or an alias, the one at the row's timestamp applies. Only an append time in every unique row would decide it, and no stored row has one.

**Tests.** `RestoredRowDecodingTest`; five cases fail without the fix. `eventWithTwoIdsInOneKeyGroupIsEmittedOnce` is the expected failure.
