package dev.gangway.coordinator.placement;

import dev.gangway.runtime.Address;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A worker process that can take tasks. */
public record WorkerSlots(
        String id, long incarnation, String host, @Nullable String zone, int slotCount, List<Address> loopAddresses) {
    /** By host, then by id, with {@code worker-2} before {@code worker-10}. */
    public static final Comparator<WorkerSlots> HOST_ORDER = Comparator.comparing(WorkerSlots::host)
            .thenComparingInt(worker -> worker.id().length())
            .thenComparing(WorkerSlots::id);

    /** The worker's zone; without one, its host counts as a zone. */
    String getZoneKey() {
        return zone == null ? "host " + host : zone;
    }

    public static int countSlots(Collection<WorkerSlots> workers) {
        int slotCount = 0;
        for (WorkerSlots worker : workers) {
            slotCount += worker.slotCount();
        }
        return slotCount;
    }
}
