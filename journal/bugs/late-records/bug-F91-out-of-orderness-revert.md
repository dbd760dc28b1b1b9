# F91: undoing an increase of max_out_of_orderness took the mistaken duration

Model testers found it. After 500ms, 1h and 500ms again, the watermark stood still for the hour.

**Cause.** The former value ended at `watermark + duration`, which assumes that the watermark is that far behind the clock.

**Fix.** It ends at once if the former values already reach the watermark (`UpdateHistory.findOutOfOrdernessEnd`). Stored end times stay.

**Test.** `UpdatedSettingsTest.undoneIncreaseOfOutOfOrdernessEndsAtOnce`.
