package dev.gangway.log.partition;

import dev.gangway.log.storage.Buffers;
import dev.gangway.log.storage.Entries;
import dev.gangway.log.storage.EntryType;
import dev.gangway.log.storage.Envelope;
import dev.gangway.log.storage.TermHistory;
import dev.gangway.protocol.log.LogEvent;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * The state at the end of a replica's log, committed or not: a deterministic function of its entries. The leader reads
 * it to build the next entry. Readers use {@link ShardIndex} instead.
 */
public final class ShardState {
    /** The heap for one partition here, in the open segment's summary, and in the leader's samples. */
    public static final int PARTITION_BYTES = 224;

    private TermHistory terms = TermHistory.EMPTY;
    private PartitionTable partitions = new PartitionTable();
    private ProducerTable producers = new ProducerTable();
    private JobProgress job = new JobProgress();
    private LogStart logStart = LogStart.createInitial();
    private long clockMs;
    private long endPosition = -1;
    private int snapshotBytes;

    /** Applies the next entry, or any segment's first entry. */
    EntryEffect applyEntry(ByteBuf entry) {
        long position = Entries.getPosition(entry);
        // Not duplicate(): the duplicate of a pooled slice has the indexes of its parent.
        ByteBuf body = entry.slice().readerIndex(Entries.HEADER_BYTES);
        List<StoredBatch> batches = List.of();
        List<LogEvent> events = List.of();
        SegmentIndex newSegment = null;
        EntryType type = Entries.getType(entry);
        switch (type) {
            case SEGMENT_START -> {
                snapshotBytes = body.readableBytes();
                if (position != endPosition) {
                    restoreSnapshot(body, Envelope.getVersion(entry));
                }
                newSegment = new SegmentIndex(
                        position,
                        job.getUndecidedBatches().findOldestPosition(position),
                        partitions.copyDecidedBounds());
            }
            case INPUT_BATCHES -> batches = addInputBatches(body, position);
            case EVENTS -> events = readEvents(body, Entries.getClockMs(entry), Envelope.getVersion(entry));
            case JOB_RANGES -> batches = job.addRanges(body, position, partitions);
            case FENCE -> batches = job.applyFence(body, partitions, Envelope.getVersion(entry));
            case JOB_BATCHES -> job.getUndecidedBatches().addBatches(body, position, partitions);
            case COMMIT -> batches = job.getUndecidedBatches().commitEpoch(body.readLong(), partitions);
            case TRIM -> logStart = LogStart.readFrom(body);
            case CLOCK, JOIN -> {}
        }
        terms = terms.addEntry(Entries.getTerm(entry), position);
        clockMs = Entries.getClockMs(entry);
        endPosition = position + entry.readableBytes();
        return new EntryEffect(endPosition, clockMs, job.getFence(), logStart, batches, events, newSegment);
    }

    private List<StoredBatch> addInputBatches(ByteBuf body, long entryPosition) {
        List<StoredBatch> batches = new ArrayList<>();
        while (body.isReadable()) {
            StoredBatch batch = partitions.decideBatch(partitions.addBatch(body, entryPosition));
            producers.addBatch(batch, body, (int) (batch.position() - entryPosition));
            batches.add(batch);
        }
        return batches;
    }

    private List<LogEvent> readEvents(ByteBuf body, long timeMs, int formatVersion) {
        List<LogEvent> events = new ArrayList<>();
        if (formatVersion >= 4) {
            for (long report : Buffers.readLongs(body)) {
                events.add(new LogEvent(LogEvent.Kind.FAULTS, timeMs, clockMs, report));
            }
        } else if (body.readBoolean()) {
            events.add(new LogEvent(LogEvent.Kind.OUTAGE, timeMs, clockMs, -1));
        }
        long[] closedProducerIds = Buffers.readLongs(body);
        // A close advances a reader's clock to timeMs, so it comes last.
        if (formatVersion >= 3) {
            for (LogEvent.Kind kind : List.of(LogEvent.Kind.PRODUCER_RESUMED, LogEvent.Kind.PRODUCER_PAUSED)) {
                for (long producerId : Buffers.readLongs(body)) {
                    events.add(new LogEvent(kind, timeMs, clockMs, producerId));
                }
            }
        }
        for (long producerId : closedProducerIds) {
            events.add(new LogEvent(LogEvent.Kind.PRODUCER_CLOSED, timeMs, timeMs, producerId));
        }
        return events;
    }

    /** Writes the body of a {@link EntryType#SEGMENT_START} entry. */
    public void writeSnapshot(ByteBuf output) {
        terms.writeTo(output);
        partitions.writeTo(output);
        producers.writeTo(output);
        job.writeTo(output);
        logStart.writeTo(output);
    }

    private void restoreSnapshot(ByteBuf input, int formatVersion) {
        terms = TermHistory.readFrom(input);
        partitions = PartitionTable.readFrom(input);
        producers = ProducerTable.readFrom(input, formatVersion);
        job = JobProgress.readFrom(input, formatVersion);
        logStart = LogStart.readFrom(input);
    }

    /** For a state that only derives an index. */
    void discardProducers() {
        producers = new ProducerTable();
    }

    long getPartitionBytes() {
        return (long) PARTITION_BYTES * partitions.getOrdinalCount();
    }

    /** The size of the last segment's snapshot. */
    public int getSnapshotBytes() {
        return snapshotBytes;
    }

    public TermHistory getTerms() {
        return terms;
    }

    public PartitionTable getPartitions() {
        return partitions;
    }

    public ProducerTable getProducers() {
        return producers;
    }

    public JobProgress getJob() {
        return job;
    }

    public LogStart getLogStart() {
        return logStart;
    }

    /** The clock of the last entry; 0 until an entry has carried a time. */
    public long getClockMs() {
        return clockMs;
    }
}
