# `verify` said MISMATCH for correct jobs, and refused files that `job submit` accepts

**Found by** a model tester. The job's rows were right in each case.

| case | cause | fix |
|---|---|---|
| a value above 1 MiB, or JSON nested over 200 deep | the verifier had Jackson's limits instead of the documented ones. So it also rejected long numbers and names that the engine accepts | it has the documented limits |
| JSON in UTF-16 | Jackson detects the encoding | such a value is malformed |
| a key with an unpaired surrogate | `getBytes` replaced it with `?` | it is no key, and no value |
| a schema file with a byte order mark | it was parsed as a string | Jackson reads its bytes |
| `start_from: 2026-03-02 09:00:00 UTC` | every space became `T` | the parser of event times reads it unchanged |
| the times `...:00.Z` and `...+00:00Z` | the engine's parser accepts them | so does the verifier's |
| the job's file has only some fields of the topic's declared schema | the verifier knew only the file | `job status --json` has the schema that the job reads, and `--job-status` uses it |

At first the last case still gave MISMATCH without `--job-status`, because the verifier has only a Kafka connection. Now DescribeConfigs for the topic name `job:NAME` returns the job's schema.
An entry in every topic's configuration would have made all such requests wait for a coordinator. Inferring the case from undecodable records cannot detect reordered fields.
If no coordinator answers, `verify` warns and uses the file. `TlsTest` runs the case on real processes.

**Tests.** `RecordDecoderTest` and `JobReaderTest`. Their new cases failed without the fixes, except that of the status, whose method is new.
