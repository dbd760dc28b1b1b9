# A successor lost the rows and corrections of a removed stage

- **Found by** a model tester. A reader moved the successor's start before a removal, and consumers dropped 863 of 863 rows. No `Coverage` line said so.
- **Cause:** `retireForSuccessor` cut every former definition at the start. A replacement takes over that range, but a removed topic has none.
- **Fix:** the last stage of a topic that was removed after the start keeps its end, and gets a new topic. A bootstrap writes it, as for a stage that is removed while it is being computed. A backfill has no bootstrap, and gets a `Coverage` line.
- **Rejected:** keeping the old rows and only extending the corrections. Rows between the loss and a later removal may count lost records.
- **Open:** the successor does not repeat the exceptions that only the removed stage had reported.
- **Test:** `RandomRangesTest` removes, replaces and adds a second stage in every third seed. Seeds 9 and 27 of the first 30 fail without the fix.
