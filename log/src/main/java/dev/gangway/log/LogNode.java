package dev.gangway.log;

import dev.gangway.log.node.LogNodeConfig;
import dev.gangway.log.node.PartitionService;
import dev.gangway.log.service.LogService;
import dev.gangway.runtime.Disk;
import dev.gangway.runtime.Environment;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * One node of the replicated log. docs/log.md describes its protocol and formats.
 *
 * <p>Thread ownership: the event loop of the environment.
 */
public final class LogNode {
    private final LogService service;

    public LogNode(LogNodeConfig config, Environment environment, Disk disk) {
        service = new LogService(config, environment, disk);
    }

    /**
     * Reads the data directory, binds the internal port and registers with the coordinator.
     *
     * @throws UncheckedIOException if the directory cannot be read or has an unknown format version
     */
    public void start() {
        try {
            service.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    /** Null if every replica on this node is in service. */
    public @Nullable String findReadinessFailure() {
        return service.findReadinessFailure();
    }

    /** The random id of this process. */
    public long getIncarnation() {
        return service.getIncarnation();
    }

    public PartitionService getPartitionService() {
        return service.getPartitionService();
    }
}
