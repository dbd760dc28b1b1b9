# W2: the banner was green with two of three workers dead

**Found by** a model tester, in a browser. A dead log node without shards had no warning either.

**Cause.** The page derived its warnings from the shards' replicas and the job's copies, and the commands had none.

**Fix.** The coordinator lists every node that is down, behind or excluded in `degradations`. A job warns of a lower parallelism, and when half of the workers are down.

**Tests.** `StatusWarningsTest.lostWorkersAreAWarningUntilTheyReturn` and `deadLogNodeWithoutShardsIsADegradation`.
