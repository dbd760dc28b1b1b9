# Changing rules during a rolling upgrade

## Problem

Release 0.7.0 fixes rules that decide rows: how a value is read, and what the watermark remembers. During an upgrade, workers of 0.6.0 and 0.7.0 share a job,
any node may go back, and an old attempt is not fenced. Every attempt and every later replay must still write the same rows.

## Decision

A rule applies by a record's append time. Each job stores the first time with the new rules, in `DecodingRules.version8FromMs`:

| value | when |
|---|---|
| null, so it is not encoded | until `cluster finalize-upgrade`, and in a backfill from before it |
| pending | from the fence that follows the finalization until every shard has confirmed it |
| the log's time then, plus 250 ms, plus 5 s if lookups were served | afterwards. No unfenced attempt has read that far. In a reader it is also after the fence's watermark, since row timestamps can be ahead of the clock |
| the smallest time | in a job that is submitted after the finalization |

Bootstraps, rebuilds and successors inherit the value. Log nodes and workers learn the cluster version from `LogTopology`. The cost is one restart of each live job.

| option | outcome |
|---|---|
| switch when the node learns the version | rejected. Members learn it at different times, and a replay would use the new rules for old rows |
| one time for the cluster, a few seconds after the finalization, without a fence | rejected. A worker and an output leader that are cut off from the coordinators can write past any such time |
| switch at a watermark, as an update does | rejected. A record's effective time depends on how it is decoded, so the rule would select itself |

## What the mechanism of 0.6.0 lacked

- A log node wrote its excerpt of the metadata with a plain mapper. Any new field of the topology would have been written at once, and 0.6.0 could not have started on that directory again. It now uses `VersionedWriter`.
- The digest of a request covered every field. A retry that reached a coordinator of the other release would have been refused as another command. The JSON form of the API now omits the specification's fields with `@Since`.

`UpgradeFinalizationTest` starts a cluster at version 7.
