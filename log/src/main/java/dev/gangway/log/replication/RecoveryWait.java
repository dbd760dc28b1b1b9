package dev.gangway.log.replication;

import dev.gangway.protocol.cluster.RecoveryReport;

/** Why a shard or its readers wait for data, with the sentence that {@code cluster status} shows. */
record RecoveryWait(RecoveryReport.Wait kind, long lostBytes, String description) {}
