package dev.gangway.log.service;

import dev.gangway.log.storage.Envelope;
import dev.gangway.log.storage.MetadataExcerptFile;
import dev.gangway.log.storage.NodeMetadata;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.MetadataExcerpt;
import dev.gangway.protocol.cluster.MetadataPosition;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.wire.VersionRange;
import dev.gangway.runtime.Disk;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the newest {@link MetadataExcerpt} and {@link NodeMetadata} on disk, one write at a time. Nothing but an upgrade
 * waits for a write. Either file identifies the cluster if the other is damaged.
 */
final class NodeMetadataStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeMetadataStore.class);

    private final Disk disk;
    private final Runnable upgradeListener;
    private @Nullable NodeMetadata metadata;
    private @Nullable NodeMetadata writtenMetadata;
    private @Nullable MetadataExcerpt copy;
    private @Nullable MetadataExcerpt writtenCopy;
    private boolean writing;

    /** {@code upgradeListener} runs when {@link #isUpgrading} has become false. */
    NodeMetadataStore(Disk disk, Runnable upgradeListener) {
        this.disk = disk;
        this.upgradeListener = upgradeListener;
    }

    /** Blocks: for startup only. */
    void loadMetadata() throws IOException {
        writtenMetadata = NodeMetadata.readFrom(disk);
        writtenCopy = MetadataExcerptFile.readCopy(disk);
        metadata = writtenMetadata;
        copy = writtenCopy;
        if (copy == null && metadata != null) {
            LogTopology topology =
                    new LogTopology(metadata.clusterId(), metadata.topologyVersion(), List.of(), List.of(), List.of());
            copy = MetadataExcerpt.createWithoutPosition(topology);
        }
    }

    /** Null for a new data directory. */
    @Nullable
    NodeMetadata getMetadata() {
        return metadata;
    }

    /** The newest copy, which may not be durable yet. Null for a new data directory. */
    @Nullable
    MetadataExcerpt getCopy() {
        return copy;
    }

    /** Whether the file still has an older format version, with which the previous release would open new entries. */
    boolean isUpgrading() {
        return writtenMetadata != null && writtenMetadata.formatVersion() < Envelope.FORMAT_VERSION;
    }

    /** Also repeats a write that has failed. */
    void recordAssignment(CoordinatorMessage.LogAssignment assignment, long diskBytes, boolean hasServingShard) {
        LogTopology topology = assignment.topology();
        MetadataPosition position = assignment.metadataPosition();
        int formatVersion = topology.supportsVersion(VersionRange.VERSION_8)
                ? NodeMetadata.FINALIZED_FORMAT_VERSION
                : Envelope.FORMAT_VERSION;
        if (metadata == null
                || topology.version() != metadata.topologyVersion()
                || metadata.formatVersion() < formatVersion) {
            metadata = new NodeMetadata(formatVersion, topology.clusterId(), topology.version(), diskBytes);
        }
        if (copy == null || !position.precedes(copy.position())) {
            MetadataPosition servedPosition = copy == null ? MetadataPosition.INITIAL : copy.servedPosition();
            copy = new MetadataExcerpt(
                    copy == null ? position : copy.firstPosition(),
                    position,
                    topology,
                    assignment.encodedJobs(),
                    hasServingShard ? position : servedPosition);
        }
        writeChangedFile();
    }

    private void writeChangedFile() {
        NodeMetadata newMetadata = metadata;
        MetadataExcerpt newCopy = copy;
        if (writing || newMetadata == null || newCopy == null) {
            return;
        }
        if (!isUpgrading() && !newCopy.equals(writtenCopy)) {
            MetadataExcerptFile.writeCopy(disk, newCopy, beginWrite(() -> writtenCopy = newCopy));
        } else if (!newMetadata.equals(writtenMetadata)) {
            newMetadata.writeTo(disk, beginWrite(() -> {
                boolean upgraded = isUpgrading();
                writtenMetadata = newMetadata;
                if (upgraded) {
                    upgradeListener.run();
                }
            }));
        }
    }

    private Disk.Callback beginWrite(Runnable successListener) {
        writing = true;
        return error -> {
            writing = false;
            if (error == null) {
                successListener.run();
                writeChangedFile();
            } else {
                LOGGER.warn("Cannot write the node's metadata: {}", error.toString());
            }
        };
    }
}
