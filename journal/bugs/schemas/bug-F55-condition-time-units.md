# F55: a condition compared times of different units

Model testers found it. `micros < millis` compared the stored numbers. `WindowRulesValidator` now refuses a comparison, sum or difference of times with different resolutions, also through nested sums.
A product has no unit, so `millis * 1000` converts. Converting silently would change the rows of running jobs, and the meaning of the constants in their conditions.

A test of all pairs of types then showed that `having` still mixed them. A `min`, `max` or `sum` of a time now has its unit.

Tests: `AvroSchemasTest.refusesAConditionThatMixesUnitsOfTime` and `refusesExactlyThePairsOfTimesWithDifferentUnits`. A stored job with such a condition keeps running, and an update must remove that stage.
