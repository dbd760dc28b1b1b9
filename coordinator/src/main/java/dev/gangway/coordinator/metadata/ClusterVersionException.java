package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;

/** Refuses a command until the operator has finalized an upgrade. */
public final class ClusterVersionException extends AdminException {
    private static final long serialVersionUID = 1L;

    ClusterVersionException(int requiredVersion, int clusterVersion) {
        super(
                AdminError.Kind.CONFLICT,
                "the command needs cluster version=" + requiredVersion + ", but the cluster has " + clusterVersion
                        + "; upgrade all nodes, and run `cluster finalize-upgrade`");
    }
}
