# F48: a reader of the output of 0.1.0 or 0.2.0 made events late

Model testers found it. Those releases gave every row of a batch the timestamp of its last row. A reader took it as its watermark, so 17,122 of 25,326 events were late.

Such a batch looks like a later one whose rows have one timestamp. So the writer stores its committed watermark at the upgrade
(`DecodingRules.outputBatchTimesUntilMs`), and a new reader copies it. Below it, `RowWatermark` advances only after each batch, and ignores the log's clock,
which would make the classes depend on how the input was fetched.

Test: `DecodingRulesTest.timestampOfALegacyBatchHoldsOnlyAfterIt`. The rows have lost their effective times: an event that was late in the writer may be on time
in the reader, and a reader without `event_time` gets the batch's time. A reader that 0.3.0 or 0.4.0 started keeps its classes.
