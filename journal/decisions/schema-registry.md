# Schema registry

## Problem

Most Avro on Kafka has Confluent's five-byte prefix, and every such record was `malformed`. A registry is also a second
source of truth. Rows must be a function of the stored input, because replays and a second copy of a job write the same
output positions. If one attempt finds an id missing and the next finds it present, an event gets an exception and a count.

## Options

None of these was timed. They were decided on correctness.

| Question | Rejected | Chosen |
|---|---|---|
| Who asks | Each worker, with a cache, as Confluent's deserializer does. A replay then needs the registry, and two workers can get different answers | The active coordinator, which commits the answer first |
| How workers learn | A restart with a new deployment. One invalid value would restart the job | A request and an answer. The source stops before the batch, so the classifier never has to resume inside one |
| A missing id | A permanent verdict. Ids are sequential, so one stray record could make a future version malformed for the life of the job | A verdict up to an append time, which only grows until the schema is found |
| Resolution | `GenericDatumReader`, which allocates each record; or a second event decoder, which would repeat every rule for keys | A compiled conversion to a datum of the job's schema. The verifier uses `GenericDatumReader`, so the two check each other |
| Credentials | A path in the job file. A submitter could send any file of the coordinator to any server | A file of the operator that binds each secret to a URL |

## What was wrong at first

- The first design took any 404 as a missing id. A proxy without a route answers 404 too, so the error code is required.
- Avro 1.12.2 rejected valid datums in the comparison test when it read an array of `int` as `double`: it checks the
  remaining bytes against the size of the reader's element. The verifier has that limit; the engine does not.
