package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.metadata.Metadata;
import org.jspecify.annotations.Nullable;

/** Keeps node ids unique, and the data directories of other clusters out. */
final class RegistrationValidator {
    private RegistrationValidator() {}

    /** Returns why {@code session} is refused, or null. {@code previous} is the open session with the same node id. */
    static @Nullable String findRefusal(Session session, @Nullable Session previous, Metadata metadata) {
        if (previous != null && previous.isAlive() && previous.getIncarnation() != session.getIncarnation()) {
            return "another live process has this id";
        }
        if (session instanceof LogSession logSession) {
            String clusterId = logSession.getRegistration().clusterId();
            if (clusterId != null && !clusterId.equals(metadata.getClusterId())) {
                return "its data directory has clusterId=" + clusterId + ", not " + metadata.getClusterId();
            }
            return metadata.findWorker(session.getNodeId()) != null ? "a worker has this id" : null;
        }
        return metadata.findLogNode(session.getNodeId()) != null ? "a log node has this id" : null;
    }
}
