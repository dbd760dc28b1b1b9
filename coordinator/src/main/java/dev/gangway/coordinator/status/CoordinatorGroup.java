package dev.gangway.coordinator.status;

import dev.gangway.coordinator.consensus.MetadataLog;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.ProcessUsage;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The coordinators, as one of them sees them.
 *
 * @param addresses by node id
 * @param draining whether this coordinator must hand over; it outlasts a term, since a failed transfer ends one
 */
public record CoordinatorGroup(
        String localId,
        Map<String, Address> addresses,
        MetadataLog log,
        AtomicBoolean draining,
        Supplier<@Nullable ProcessUsage> localUsage) {}
