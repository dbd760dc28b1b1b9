package dev.gangway.protocol.cluster;

import dev.gangway.runtime.Address;

/**
 * A log node.
 *
 * @param address for workers and other log nodes
 * @param kafkaAddress advertised to Kafka clients
 */
public record LogNodeInfo(String id, int brokerId, Address address, Address kafkaAddress, boolean alive) {}
