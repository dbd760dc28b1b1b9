/** Replicates a shard: elections, commits, catch-up, and the repair of damaged or missing segments. */
package dev.gangway.log.replication;
