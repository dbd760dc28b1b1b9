# One meaning for a value

**Problem.** An expression knew only each value's own type: number, string or other. Three facts that the job declares never reached it: a string is a `uuid`, a text is a `previous` key, and a number is a time with a unit.
That caused [G17](../bugs/values/bug-G17-uuid-operand.md), [G18](../bugs/values/bug-G18-number-beside-previous-text.md) and [G20](../bugs/values/bug-G20-time-unit.md).

**Decision.** `OperandTypes` gives them to every compiled expression. The rules of 0.6.0 are the same code with `OperandTypes.NONE`, so there is no second evaluator.

| option | verdict |
|---|---|
| the decoder normalizes a `uuid` | fixes the reported case. But `device = 'E621...'` and `LIKE 'E6%'`, which match upper-case events today, would silently match nothing, and rows would change the user's text |
| every comparison with a `previous` text compares text | breaks `amount > previous_amount` on JSON integers: `100` is below `99` as text |
| report a number beside a non-numeric `previous` | only the source knows an offset, and it does not know the previous event |

## Which rules a row has

The rules change at an append time, but `having` runs in the window stage, which knows only effective times, and again in each correction.

| option | verdict |
|---|---|
| switch at a `window_end` | a bridged or continued job has event times far from its append times, so the source's report and the row would follow different rules |
| **a byte after the included fields of each new event** | the changelog then decides, also for corrections and restores. It costs one byte for each event of a stage with `include` |

The byte does not depend on `having`, since an update changes that without changing the changelog. A `having` that reads no included field has no event. Only a literal beside a previous `uuid` could change its result, so the validator refuses one that can never match.

## Results

A `having` may read a result as another type, as in `HOUR(max_created_1h)` or `SUBSTRING(previous_code_1h, 1, 2) > 5`, and a row has no record to report. So the source evaluates such a test with the event's own values as
the results (`ResultCheck`). That only reports: seconds there still give an hour of 1970. Refusing these forms was rejected, since they work for usable values.

## Checks

`ValueMeaningTest` compares spellings and formats with each other. `OperandRecountTest` compares the engine with the verifier for 15 Avro types and JSON, in every use that the validator accepts, across the switch.
DuckDB agreed once with `job run` on 45 conditions over 1,500 typed events, from CSV and from JSON Lines. `OperandRecountTest` found a bug of the verifier: its table of values gave empty bytes and the empty string one hash.
