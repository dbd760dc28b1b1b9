# A removed or resized stage gets no further correction

**Status: open.** `FormerStageCorrectionsTest` has the expected failure.

An update removes a window stage, or gives it new sizes. A late record then belongs in a row that the former stage emitted. That row gets no correction, and the
record's exception does not say so. The same holds for the late records of the round in which the switch falls.

The former stage's tasks and changelog end at the switch. A stage that is added again with the same sizes [corrects those rows](../../decisions/corrections-checks.md#two-oracles).

A fix would keep the former stage for `corrections.max_lateness` after the switch, writing only corrections. That needs its slots for that time, or tasks without slots. It was not built.
