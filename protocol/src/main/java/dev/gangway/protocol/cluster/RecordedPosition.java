package dev.gangway.protocol.cluster;

/**
 * What the coordinators know about one shard's log. No leader is elected from a log that ends before {@code position}.
 *
 * @param position the greatest committed position that any replica has reported
 * @param lossAcceptedEpoch the leader epoch in which the operator accepted a loss of data, or 0. The consent ends once
 *     {@code position} is in that epoch or a later one
 */
public record RecordedPosition(int shardId, LogPosition position, long lossAcceptedEpoch) {}
