/** Places and moves the replicas of log shards, chooses their leaders and publishes the topology. */
package dev.gangway.coordinator.shard;
