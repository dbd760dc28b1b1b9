package dev.gangway.coordinator.consensus;

import dev.gangway.protocol.admin.AdminException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The operator's access to the recovery of one coordinator. Any thread may call it. */
public interface RecoveryControl {
    /** See {@link MetadataLog#getRecoveryStatus()}. */
    @Nullable
    String getRecoveryStatus();

    /**
     * Lets the reachable coordinators continue without the others. Commits that only the others hold, or that a damaged
     * replica held, are lost. Fails with an {@link AdminException} if there is a leader or no reachable majority.
     */
    CompletableFuture<Void> forceRecovery();
}
