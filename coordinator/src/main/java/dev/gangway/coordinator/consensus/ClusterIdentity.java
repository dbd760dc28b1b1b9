package dev.gangway.coordinator.consensus;

import dev.gangway.runtime.Address;
import java.util.Map;

/**
 * The cluster that a Raft group belongs to.
 *
 * @param id random; a restore, and a copy of the cluster on other addresses, has another one
 * @param coordinators the consensus addresses by node id, with which the group was founded. Empty after a restore,
 *     which may start on any addresses
 */
record ClusterIdentity(String id, Map<String, Address> coordinators) {}
