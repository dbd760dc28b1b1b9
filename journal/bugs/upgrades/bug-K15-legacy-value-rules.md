# K15: jobs of 0.1.0 and 0.2.0 kept faulty value rules for life (closed)

It was known from reading the code. From the stored point of [F33](../schemas/bug-F33-union-record-name.md) on, these jobs accept a byte order mark, absent optional fields, all formats of time, and nested fields.
Each of these only makes an unusable record or key usable, so no state depends on the point. Tests: `DecodingRulesTest`.

Two rules stay, and K15 is open for them:

- A `uuid` and a `decimal` are compared byte for byte. Normalizing from a point on would break a job that is exact today, whose producers always write upper case. An id before the point and its
  retry after it would be two keys in two key groups, so the id would be emitted twice, and a card's window would be split in two. Only rebuilding all state and repartitioning the
  outputs avoids that, and that is a new job. `DecodingRulesTest.legacyJobNormalizesAUuidFromTheUpgradeOn` is the expected failure.
- An integer key of 2^53 or more is a JSON number. The number is exact, and changing its type within a topic would break consumers.

Their stored input also keeps the old watermark, because it must replay to its committed rows.

**Closed in 0.6.0.** [Those rules are deleted](../../decisions/deleting-legacy-rules.md), and a job that needs them gets a successor. Tests: `JobUpgradeTest`, `DecodingRulesTest.uuidIsNormalizedBeforeAndAfterTheUpgrade`.
