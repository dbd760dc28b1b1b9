# Rolling upgrades

## Problem

Every upgrade so far needed a stop of all nodes, which took 37 s at a low rate. Codecs demanded an equal version and encoded fields by position, and a node raised its files' version at its first start.

## Decision

The metadata has one cluster version, nodes register the range that they support, and `cluster finalize-upgrade` raises it. No codec is told that version. Instead **a value is written in the oldest version that can represent it**:
a new field is marked with `@Since`, and is left out while it is unset.

So the coordinator can tell from the bytes of a command which version it needs, and refuses it until the cluster has that. A later release gets that check for every new stored field without any code.

| option | outcome |
|---|---|
| pass the committed version to each codec, which drops newer fields | rejected. A dropped field of a job is a wrong state that no test sees unless it runs before the finalization. Every sender would need the version, and the simulation's nodes share one JVM, so it could not be static |
| tagged fields that old readers skip | rejected. An old coordinator would lose the field in its next snapshot, and field names were most of a deployment's bytes |
| the oldest version that represents the value | chosen. A value with a new field is encoded twice. The hot messages have binary formats, and never are |

Coordinators have no session with the active one, so it asks them at the finalization. Periodic reports were rejected: one could be older than a return to the former release.

Log nodes store the cluster version with their excerpt of the metadata. Otherwise the restore of an older backup could not adopt the jobs that they have recorded.

## What 0.6.0 does not contain

It has no field with `@Since`, and no rule that depends on the version. So nodes are not told the version, and jobs store none: the first release that needs either adds it as such a field.
Nothing stops a node from sending a new field too early. The old receiver then closes the connection.

## Test

`RollingUpgradeTest` compiles a second build from changed sources, which differs in two messages and two stored records. Under load it upgrades all nodes, takes one of each role back, finalizes, and recounts.
