# F49: an upgraded job ignored an update to max_out_of_orderness: 500ms

Model testers found it. The update printed "No changes", and 200 of 200 prompt events stayed late.

**Cause.** The coordinator took today's default to mean that the file omits the field. It did the same for `failover_timeout` and `max_parallelism`.

**Fix.** The request lists the fields that the file states (`explicit_fields`). A stated value is applied, or refused if the field cannot change.

**Test.** `JobUpdatesTest`.
