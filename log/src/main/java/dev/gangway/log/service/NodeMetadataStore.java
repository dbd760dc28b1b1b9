package dev.gangway.log.service;

import dev.gangway.log.storage.Envelope;
import dev.gangway.log.storage.NodeMetadata;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.runtime.Disk;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps {@link NodeMetadata} on disk at the newest topology and the current format version, one write at a time. */
final class NodeMetadataStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeMetadataStore.class);

    private final Disk disk;
    private final Runnable writeListener;
    private @Nullable NodeMetadata metadata;
    private boolean upgrading;
    private boolean dirty;
    private boolean writing;

    /** {@code writeListener} runs after each successful write. */
    NodeMetadataStore(Disk disk, Runnable writeListener) {
        this.disk = disk;
        this.writeListener = writeListener;
    }

    /** Blocks: for startup only. */
    void loadMetadata() throws IOException {
        metadata = NodeMetadata.readFrom(disk);
        upgrading = metadata != null && metadata.formatVersion() < Envelope.FORMAT_VERSION;
    }

    /** The newest metadata, which may not be durable yet. Null for a new data directory. */
    @Nullable
    NodeMetadata getMetadata() {
        return metadata;
    }

    /** Whether the file still has an older format version, with which the previous release would open new entries. */
    boolean isUpgrading() {
        return upgrading;
    }

    /** Also repeats a write that has failed. */
    void recordTopology(LogTopology topology, long diskBytes) {
        if (metadata == null || topology.version() > metadata.topologyVersion() || upgrading) {
            long version =
                    metadata == null ? topology.version() : Math.max(topology.version(), metadata.topologyVersion());
            metadata = new NodeMetadata(Envelope.FORMAT_VERSION, topology.clusterId(), version, diskBytes);
            dirty = true;
        }
        writeIfDirty();
    }

    private void writeIfDirty() {
        NodeMetadata written = metadata;
        if (written == null || !dirty || writing) {
            return;
        }
        writing = true;
        written.writeTo(disk, error -> {
            writing = false;
            if (error == null) {
                dirty = !written.equals(metadata);
                upgrading = false;
                writeIfDirty();
                writeListener.run();
            } else {
                LOGGER.warn("Cannot write the node's metadata: {}", error.toString());
            }
        });
    }
}
