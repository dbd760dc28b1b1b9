package dev.gangway.worker.task;

import dev.gangway.operators.source.PartitionReader;
import dev.gangway.protocol.log.LostOffsets;

/** One input partition of a source task: its reader, and how far the log is ahead of it. */
final class InputPartition {
    private final PartitionReader reader;
    private long logEndOffset;

    InputPartition(PartitionReader reader) {
        this.reader = reader;
    }

    int getIndex() {
        return reader.getPartition();
    }

    PartitionReader getReader() {
        return reader;
    }

    long getLogEndOffset() {
        return logEndOffset;
    }

    /** Call it once the response that reports {@code endOffset} is decoded. */
    void setLogEndOffset(long endOffset) {
        logEndOffset = endOffset;
    }

    /** The records that the log had beyond the scan at the last fetch. */
    long getUnscannedCount() {
        return reader.isAtEnd() ? 0 : LostOffsets.countRecords(reader.getNextOffset(), logEndOffset);
    }

    /** The records that wait in the log. */
    long getLag() {
        return getUnscannedCount() + reader.getDeferredCount();
    }
}
