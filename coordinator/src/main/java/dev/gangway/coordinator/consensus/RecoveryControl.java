package dev.gangway.coordinator.consensus;

import dev.gangway.protocol.admin.AdminException;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The operator's access to the recovery of one coordinator. Any thread may call it. */
public interface RecoveryControl {
    /** See {@link MetadataLog#getRecoveryStatus()}. */
    @Nullable
    String getRecoveryStatus();

    /**
     * Applies {@code approval} to a recovery that begins within 30 s. Fails with an {@link AdminException} if there is a
     * leader or no reachable majority.
     */
    CompletableFuture<Void> approveDataLoss(DataLossApproval approval);

    /** Returns the content of a {@link MetadataBackup} file, which the caller closes. Fails with an {@link AdminException} on a follower. */
    CompletableFuture<InputStream> createBackup();
}
