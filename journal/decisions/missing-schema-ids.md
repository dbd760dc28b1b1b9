# Missing schema ids and registry contexts

**Problem.** Each [distinct missing id](../bugs/schemas/bug-distinct-missing-ids.md) had a stored entry until the job had passed it by its whole read-back, so a stream of them filled the 16 MiB of job definitions.

**Decision.** A live job has read every record that was appended before its committed watermark, and stored each id that exists. So any other id in that range is missing, and one entry
records the range. It begins at the watermark of the job's first denial. An id that is found later inherits the range, so a replay gives the same classes, and a stage that reads input from
before the range still asks the registry. Entries ahead of the watermark have their own budget.

| option | why not |
|---|---|
| evict early | a replay could give a record another class |
| one time with no start | valid records from before the job's start would be `malformed` for an added stage |
| ranges of ids, or a Bloom filter | a real id inside a range would be denied without a request |
| deny every id above the registry's highest | contexts and imported schemas have their own ids |

A denial used to apply up to the time of the request. In a backlog the watermark then passed no entry until the job had caught up, so it now ends 1 s after the batches that were requested.

**Measured** in the simulation: after 10,000 distinct ids in 20 s, fewer than 3,000 entries remain.

**Open.** Each id still costs requests, now two. A backfill's watermark is not an append time, so it keeps its entries, and waits at about 200,000.

## Contexts

`GET /schemas/ids/N` searches only the default context. With `?subject=`, the registry's `getSchemaKeyUsingContexts` tries that subject in every context, and then the default context. Its
`resolveReferences` puts an unqualified reference into the context of its schema. Gangway does both. It repeats a denied request without the subject, since not every registry need have that last step.
