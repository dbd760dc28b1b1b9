# A removed or resized stage gets no further correction

**Status: closed in 0.6.0.** A [former stage](../../decisions/stage-definitions.md) keeps correcting its rows. `FormerStageCorrectionsTest` requires those corrections.

An update removes a window stage, or gives it new sizes. A late record then belongs in a row that the former stage emitted. That row gets no correction, and the
record's exception does not say so. The same holds for the late records of the round in which the switch falls.

The former stage's tasks and changelog end at the switch. A stage that is added again with the same sizes [corrects those rows](../../decisions/corrections-checks.md#two-oracles).

The fix keeps the former stage for `corrections.max_lateness` after the switch, without slots or state. It also replaces the inheritance by a stage that is added again.
