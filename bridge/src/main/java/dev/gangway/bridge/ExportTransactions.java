package dev.gangway.bridge;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of one export session. Its threads send records concurrently, under a shared lock. A commit takes the
 * exclusive lock, so its position covers exactly the records that were sent.
 */
final class ExportTransactions {
    /** The rows of one barrier reach the threads within this time, and then share a transaction. */
    private static final long LINGER_MS = 2;

    /** Bounds the markers that a start reads to find the position of an idle task. */
    private static final int MAX_CONSECUTIVE_MARKERS = 100;

    private final Producer<byte[], byte[]> producer;
    private final PositionTopic positionTopic;
    private final ExportSequences sequences;
    private final ExportHeartbeat heartbeat;
    private final ReadWriteLock lock = new ReentrantReadWriteLock(true);
    private final TransactionBudget budget = new TransactionBudget(SourceMonitor::getMonotonicTimeMs);

    /** Admits the threads' polls to the budget in their order of arrival, so that no partition starves. */
    private final Lock admissionLock = new ReentrantLock(true);

    private final Semaphore changes = new Semaphore(0);
    private final SourcePosition position;
    private volatile Header targetEnds;
    private int markerCount;

    /** The error of a send or commit. No record is sent or committed after it. */
    private volatile @Nullable Throwable failure;

    ExportTransactions(
            Producer<byte[], byte[]> producer,
            PositionTopic positionTopic,
            List<SourceReader> readers,
            ExportSequences sequences,
            ExportHeartbeat heartbeat,
            Header targetEnds) {
        this.heartbeat = heartbeat;
        this.targetEnds = targetEnds;
        this.producer = producer;
        this.positionTopic = positionTopic;
        this.sequences = sequences;
        position = new SourcePosition(readers.get(0).getPosition().topicId(), new TreeMap<>(), new TreeMap<>());
        readers.forEach(this::copyPosition);
        producer.beginTransaction();
    }

    TransactionBudget getBudget() {
        return budget;
    }

    /**
     * Adds the records that {@code send} sends, and then the position of {@code reader}, to the next transaction with capacity.
     * The last poll of {@code reader} counts toward the budget; {@code send} must count any further ones.
     */
    void addRecords(SourceReader reader, Runnable send) throws InterruptedException {
        admissionLock.lockInterruptibly();
        try {
            budget.waitForCapacity();
            lock.readLock().lock();
            budget.addBytes(reader.getLastPollBytes());
        } finally {
            admissionLock.unlock();
        }
        runAndUnlock(lock.readLock(), () -> {
            send.run();
            copyPosition(reader);
            changes.release();
        });
    }

    /** The next position carries {@code header}, which has the {@link TargetEnds}. */
    void updateTargetEnds(Header header) {
        if (!header.equals(targetEnds)) {
            targetEnds = header;
            changes.release();
        }
    }

    private void runAndUnlock(Lock heldLock, Runnable action) {
        try {
            Throwable cause = failure;
            if (cause != null) {
                throw Sessions.rethrowUnchecked(cause);
            }
            action.run();
        } catch (RuntimeException | Error error) {
            failure = error;
            throw error;
        } finally {
            heldLock.unlock();
        }
    }

    private synchronized void copyPosition(SourceReader reader) {
        position.nextOffsets().putAll(reader.getPosition().nextOffsets());
        position.fingerprints().putAll(reader.getPosition().fingerprints());
    }

    /** By source partition, the offset after the records that were sent. */
    synchronized Map<Integer, Long> copyNextOffsets() {
        Map<Integer, Long> offsets = new TreeMap<>();
        position.nextOffsets().forEach((partition, next) -> offsets.put(partition, next.offset()));
        return offsets;
    }

    /** Commits after each change, and otherwise a marker as a heartbeat. Ends only with an error or an interrupt. */
    void commitContinuously() throws InterruptedException {
        while (true) {
            boolean hasChanged = changes.tryAcquire(Takeover.HEARTBEAT_INTERVAL_MS, TimeUnit.MILLISECONDS);
            Thread.sleep(LINGER_MS);
            lock.writeLock().lock();
            runAndUnlock(lock.writeLock(), () -> {
                boolean hasNewPosition = changes.drainPermits() > 0 || hasChanged;
                markerCount = hasNewPosition ? 0 : (markerCount + 1) % MAX_CONSECUTIVE_MARKERS;
                commitRecord(markerCount == 0 ? createPositionRecord() : positionTopic.createMarker());
            });
        }
    }

    /** Precedes the start of the threads. */
    void commitInitialPosition() {
        commitRecord(createPositionRecord());
    }

    private ProducerRecord<byte[], byte[]> createPositionRecord() {
        List<Header> headers = position.formatHeadersWithFingerprints();
        headers.add(sequences.formatHeader(position.nextOffsets().keySet()));
        headers.add(targetEnds);
        return positionTopic.createPosition(headers);
    }

    /** A failed send makes the commit fail. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void commitRecord(ProducerRecord<byte[], byte[]> record) {
        long commitStartMs = SourceMonitor.getMonotonicTimeMs();
        producer.send(record);
        producer.commitTransaction();
        budget.recordCommit(commitStartMs);
        heartbeat.recordCommit();
        producer.beginTransaction();
    }
}
