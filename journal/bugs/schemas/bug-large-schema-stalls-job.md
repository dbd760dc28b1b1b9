# One record with a large schema stalls its job for good

**Found by** a model tester, as a regression from the limits of K37. A valid schema with three references of 800 KB stopped its job; 0.4.0 read the record.

**Cause.** The limit of 2 MiB counted characters, although the nodes of the JSON tree take the memory. Exceeding it, or 256 references, was reported like an outage, and retried. A schema id is immutable, so no retry could succeed.

**Fix.** A schema with its references may have 8 MiB and 500,000 commas and opening brackets. Beyond any of the three limits the answer is permanent, and the records are `malformed`.
Their `detail` says only that the id is no Avro schema: the stored verdict has no cause, and stored input must replay to the same text.

At first, a single response above 8 MiB was still retried, since it may not come from a registry. Another model tester stalled a job that way. Such a response is now permanent if it has status 200 and the registry's media type.

**Test.** `RegistryRequestsTest.largeSchemaGetsAPermanentAnswer`. It replaces the case of `largeJsonTreeIsNotBuilt` that expected the retried error.
