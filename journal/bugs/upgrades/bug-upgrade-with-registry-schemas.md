# After an upgrade from 0.3.0 or 0.4.0, no coordinator started if a job had used a schema registry

**Found by** a model tester, in the unreleased 0.5.0. Each coordinator exited with 70: "Missing creator property 'rejectedThroughMs'".

**Cause.** A fix added that field to `WriterSchema`. `MetadataUpgrade` filled it in below a job's `decoding`, as in a snapshot, but not in a stored `RecordSchemas` change.
The fixtures of stored data have only the changes that their small workload makes, so no test read such a change.

**Fix.** The upgrade fills in the field wherever a `WriterSchema` stands.

**Test.** `MetadataUpgradeTest` covers the kind. Its fixtures list every field of every change, snapshot, job backup and metadata copy of each stored format, from the released jars by reflection.
It upgrades them, and compares them with today's classes. Without the fix it failed for formats 4 and 5 with this field, and it found no other.
