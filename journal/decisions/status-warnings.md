# Warnings beside the timeliness verdict

## Problem

The [verdict](timeliness.md) said `ON_TIME` with 97% of the records late, and with two of three workers dead. The rows were on time, but users read it as "all is well".

## Options

| option | verdict |
|---|---|
| a new `timeliness.state`, or `DELAYED` for these cases | rejected: programs and alerts read that field, and the commands of 0.6.0 fail on an unknown value |
| rules in the page's script | rejected: the commands would need a copy, and a page knows nothing from before it was opened |
| more entries in the cluster's `warnings` | rejected: scripts match that list for refused nodes and full disks |
| new lists `warnings` of a job and `degradations` of the cluster, which the coordinator computes | chosen. Status is not stored, so no format changes |

The recent counts are in the active coordinator's memory. After a failover, the job's stored totals still show a majority of late records.

A stage without rows is wrong unless it has a `having`: a fraud rule may select nothing for days, and a permanent warning would hide the others.
Such a stage counts as silent only if no event reaches it. A `where` that matches less than once a minute does get a warning.

Corrections are counted under a reserved key of the members' row counts, which a coordinator of 0.6.0 ignores.
