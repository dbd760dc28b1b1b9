package dev.gangway.coordinator.admin;

import dev.gangway.coordinator.consensus.MetadataLog;
import dev.gangway.runtime.Address;
import java.util.Map;

/**
 * The coordinators, as one of them sees them.
 *
 * @param addresses by node id
 */
public record CoordinatorGroup(String localId, Map<String, Address> addresses, MetadataLog log) {}
