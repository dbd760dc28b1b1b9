# G21: the manual's code for corrections erased a valid alert

**Found by** a model tester (`rules/apply-corrections-erases-alert`).

**Cause.** The code identified a row by topic, key and `window_end`, although a slide can have a row for each event, and included fields can be a part of the identity. No test ran it.

**Fix.** It keeps all rows and the latest corrections of a window, and applies a correction to the rows that have its included fields. It tells results from included fields by the size at the end of their names.
A table of each topic's included fields would need no such rule, but the code would then be wrong until its reader had edited it.

**Test.** `ManualCorrectionsTest` runs the code from the manual on the rows and corrections of three kinds of stage, interleaved at random, and compares with a recount.
