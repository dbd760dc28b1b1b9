# A reader of an output believed a lagging registry's first denial

**Found by** a model tester: with a lag of 900 ms, 43 of 149 rows were `malformed` for good.

**Cause.** A row's timestamp is already old when it is written, so its id counted as propagated. The denial then also covered rows that were yet to be written.

**Fix.** For an output, a denial is always repeated after 1 s, and covers only the rows up to the writer's watermark at the first one.

**Test.** `SchemaRegistryTest.readerRepeatsADeniedRequestForARowWithAnOldTimestamp`.
