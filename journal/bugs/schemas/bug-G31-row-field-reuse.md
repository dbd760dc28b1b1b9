# G31: two updates gave a row field an incompatible type

**Found by** a model tester (`rules/registry-field-reuse`): after `spent` was removed as a sum and added as a maximum, the newest schema could not read the first row.

**Cause.** An update was compared only with the topic's last schema, as a registry does by default.

**Fix.** A field that an update adds is also compared with each former definition of the topic. A job with a registry therefore keeps the ended definitions that have aggregates or included fields, at most 254, beyond the 64 that others keep.
If the input field that decided the former type has left the schema, the name is refused. Storing the removed fields with the topic was rejected: it needs the new cluster version, and lacks the history of 0.6.0.

The first fix compared only aggregates. A model tester then brought an included field `x_1h` back as a sum, which is refused too now.

**Test.** `RowSchemaHistoryTest` draws sequences of sizes and aggregates, and expects a refusal exactly if a field had another type.
