# F54: a local timestamp in another unit was copied unconverted

Model testers found it. Units were compared only for the three types that can be an event time. `AvroUnits.hasSameUnit` now compares all logical types of time, and tells a decimal from other bytes.
A job may still read a date as a plain number, but not as its event time. See [F32](bug-F32-nested-units.md), and [F33](bug-F33-union-record-name.md) for the stored point.

Test: `AvroTranscoderTest.namesTheFieldThatDoesNotResolve`.
