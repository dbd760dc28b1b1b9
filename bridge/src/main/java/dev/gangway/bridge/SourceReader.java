package dev.gangway.bridge;

import static dev.gangway.bridge.RecordFingerprint.computeFingerprint;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Reads some partitions of a source topic from their stored positions, and never skips a record unreported. */
final class SourceReader implements AutoCloseable {
    private static final long TOPIC_CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long FINGERPRINT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(15);
    private static final Duration FINGERPRINT_POLL_TIMEOUT = Duration.ofMillis(100);

    /** The records of this time share one append or transaction. */
    private static final long MAX_DRAIN_MS = 50;

    /** Below the silence after which a standby takes over. */
    private static final int LEADER_TIMEOUT_MS = 500;

    private final Endpoint source;
    private final TopicDescription topic;
    private final List<TopicPartition> partitions;
    private final BridgeSettings settings;
    private final BoundedConsumer consumer;
    private final BrokerClient leaderClient;
    private final Metric connectionCountMetric;
    private final Map<Integer, OffsetAndMetadata> nextOffsets = new TreeMap<>();
    private final boolean usesFingerprints;
    private final Map<Integer, RecordFingerprint> fingerprints = new TreeMap<>();

    /** The partitions in which the consumer stands before the last copied record, to compare its fingerprint. */
    private final Set<TopicPartition> unverifiedPartitions = new HashSet<>();

    private long connectionCount;
    private long lastCheckNs = System.nanoTime();

    SourceReader(Endpoint source, TopicDescription topic, BridgeSettings settings) {
        this(source, topic, partition -> true, settings, false);
    }

    SourceReader(
            Endpoint source,
            TopicDescription topic,
            IntPredicate hasPartition,
            BridgeSettings settings,
            boolean usesFingerprints) {
        partitions = Endpoint.listPartitions(topic).stream()
                .filter(partition -> hasPartition.test(partition.partition()))
                .toList();
        this.usesFingerprints = usesFingerprints;
        this.source = source;
        this.topic = topic;
        this.settings = settings;
        consumer = source.createConsumer();
        leaderClient = new BrokerClient(source, LEADER_TIMEOUT_MS);
        connectionCountMetric = Endpoint.findMetric(consumer.metrics(), "connection-creation-total");
    }

    /** Opens the connections that {@link #seekPositions} and the first poll need. */
    void openConnections() {
        source.fetchPositions(topic, OffsetSpec.latest());
        consumer.endOffsets(partitions);
    }

    /**
     * A partition that its stored position lacks was added later, so it starts at its first record.
     *
     * @param findPosition returns the stored position that covers a source partition, or null before the first write
     */
    void seekPositions(IntFunction<@Nullable SourcePosition> findPosition) {
        Map<TopicPartition, OffsetAndMetadata> earliestOffsets = source.fetchPositions(topic, OffsetSpec.earliest());
        Map<TopicPartition, OffsetAndMetadata> latestOffsets = source.fetchPositions(topic, OffsetSpec.latest());
        Set<TopicPartition> unreadPartitions = new HashSet<>();
        for (TopicPartition partition : partitions) {
            SourcePosition stored = findPosition.apply(partition.partition());
            boolean sameTopic = stored != null && isSameTopic(stored);
            if (stored != null && !sameTopic) {
                Sessions.reportLoss(
                        settings,
                        source + " has id=" + topic.topicId() + ", but the target holds a copy of a topic with id="
                                + stored.topicId());
            }
            OffsetAndMetadata next =
                    stored != null && sameTopic ? stored.nextOffsets().get(partition.partition()) : null;
            if (next == null) {
                boolean latest = stored == null && settings.startPosition() == BridgeSettings.StartPosition.LATEST;
                next = latest ? latestOffsets.get(partition) : earliestOffsets.get(partition);
            }
            nextOffsets.put(partition.partition(), Objects.requireNonNull(next));
            if (stored != null && sameTopic && stored.fingerprints().containsKey(partition.partition())) {
                fingerprints.put(partition.partition(), stored.fingerprints().get(partition.partition()));
            } else if (usesFingerprints && next.offset() > 0) {
                long startOffset =
                        Objects.requireNonNull(earliestOffsets.get(partition)).offset();
                if (next.offset() <= startOffset) {
                    fingerprints.put(partition.partition(), RecordFingerprint.DELETED);
                } else if (next.offset()
                        <= Objects.requireNonNull(latestOffsets.get(partition)).offset()) {
                    unreadPartitions.add(partition);
                }
            }
        }
        readFingerprints(unreadPartitions);
        assignPartitions();
    }

    /** The high half of a Gangway topic's id is its cluster's, which a restore changes. Fingerprints then verify the position. */
    private boolean isSameTopic(SourcePosition stored) {
        return stored.matchesTopicId(topic.topicId())
                || (usesFingerprints
                        && stored.topicId().getLeastSignificantBits()
                                == topic.topicId().getLeastSignificantBits());
    }

    /** Reads the record before each position of {@code --from latest}, or of a release that stored no fingerprints. */
    private void readFingerprints(Set<TopicPartition> unreadPartitions) {
        consumer.assign(unreadPartitions);
        unreadPartitions.forEach(partition -> consumer.seek(partition, getNextOffset(partition) - 1));
        long lastRecordNs = System.nanoTime();
        while (!consumer.assignment().isEmpty()) {
            if (System.nanoTime() - lastRecordNs > FINGERPRINT_TIMEOUT_NS) {
                throw new TimeoutException("cannot read the record before the position in " + consumer.assignment());
            }
            for (ConsumerRecord<byte[], byte[]> record : consumer.poll(FINGERPRINT_POLL_TIMEOUT)) {
                lastRecordNs = System.nanoTime();
                if (record.offset() < getPosition().getOffset(record.partition())) {
                    fingerprints.put(record.partition(), computeFingerprint(record));
                }
            }
            consumer.assign(consumer.assignment().stream()
                    .filter(partition -> consumer.position(partition) < getNextOffset(partition))
                    .toList());
        }
    }

    /** Discards the prefetched records. */
    private void assignPartitions() {
        connectionCount = countConnections();
        consumer.unsubscribe();
        consumer.assign(partitions);
        partitions.forEach(this::seekPartition);
    }

    private void seekPartition(TopicPartition partition) {
        OffsetAndMetadata next = Objects.requireNonNull(nextOffsets.get(partition.partition()));
        RecordFingerprint copied = fingerprints.get(partition.partition());
        if (copied != null && !copied.isLost()) {
            unverifiedPartitions.add(partition);
            consumer.seek(partition, next.offset() - 1);
        } else if (copied != null && next.offset() > 0 && findUncopiedOffset(partition, copied) < next.offset()) {
            // The source was restored again before a record replaced the lost fingerprint.
            skipReplacedRecords(partition);
        } else {
            consumer.seek(partition, next);
        }
    }

    /** The last record may exceed {@code maxPollBytes}. */
    ConsumerRecords<byte[], byte[]> pollRecords(Duration timeout, long maxPollBytes) {
        consumer.setMaxPollBytes(maxPollBytes);
        return pollRecords(timeout);
    }

    long getLastPollBytes() {
        return consumer.getLastPollBytes();
    }

    /** Ends the session if the topic has gained partitions or was created again. */
    ConsumerRecords<byte[], byte[]> pollRecords(Duration timeout) {
        if (System.nanoTime() - lastCheckNs > TOPIC_CHECK_INTERVAL_NS) {
            describeUnchangedTopic();
            lastCheckNs = System.nanoTime();
        }
        if (partitions.isEmpty()) {
            // An import's target has more partitions than its source.
            Utils.sleep(timeout.toMillis());
            return ConsumerRecords.empty();
        }
        try {
            ConsumerRecords<byte[], byte[]> records = consumer.poll(timeout);
            if (usesFingerprints) {
                records = rewindAfterReconnect() ? ConsumerRecords.empty() : verifyRecords(records);
            }
            records.nextOffsets().forEach((partition, next) -> nextOffsets.put(partition.partition(), next));
            return records;
        } catch (OffsetOutOfRangeException error) {
            error.partitions().forEach(this::skipLostRecords);
            return ConsumerRecords.empty();
        }
    }

    void drainRecords(ConsumerRecords<byte[], byte[]> polled, Consumer<ConsumerRecords<byte[], byte[]>> visitor) {
        drainRecords(polled, () -> pollRecords(Duration.ZERO), visitor);
    }

    /**
     * Passes {@code polled} to {@code visitor}, and then the results of {@code nextPoll} while records are available, for up to {@link
     * #MAX_DRAIN_MS} and the bytes of one full poll. The records may be committed only after this call has returned.
     */
    void drainRecords(
            ConsumerRecords<byte[], byte[]> polled,
            Supplier<ConsumerRecords<byte[], byte[]>> nextPoll,
            Consumer<ConsumerRecords<byte[], byte[]>> visitor) {
        long endMs = SourceMonitor.getMonotonicTimeMs() + MAX_DRAIN_MS;
        Set<TopicPartition> readPartitions = new HashSet<>();
        long byteCount = 0;
        for (ConsumerRecords<byte[], byte[]> records = polled; ; records = nextPoll.get()) {
            readPartitions.addAll(records.nextOffsets().keySet());
            visitor.accept(records);
            byteCount += consumer.getLastPollBytes();
            if (records.count() < Endpoint.MAX_POLL_RECORDS
                    || byteCount >= BoundedConsumer.MAX_POLL_BYTES
                    || SourceMonitor.getMonotonicTimeMs() >= endMs) {
                break;
            }
        }
        if (!readPartitions.isEmpty()) {
            verifyTopicId(readPartitions);
        }
    }

    /**
     * The consumer continues at the same offsets of a topic that was created again. A leader that has served records of that
     * topic knows its id, while the metadata of another broker may lag.
     */
    private void verifyTopicId(Set<TopicPartition> readPartitions) {
        List<MetadataResponse> responses;
        try {
            Map<Node, AbstractRequest.Builder<?>> requests = new HashMap<>();
            for (PartitionInfo info : consumer.partitionsFor(topic.name(), Duration.ZERO)) {
                if (info.leader() != null
                        && !info.leader().isEmpty()
                        && readPartitions.contains(new TopicPartition(info.topic(), info.partition()))) {
                    requests.put(
                            info.leader(),
                            new MetadataRequest.Builder(List.of(topic.name()), /* allowAutoTopicCreation= */ false));
                }
            }
            responses = leaderClient.sendRequests(requests, MetadataResponse.class);
        } catch (RetriableException error) {
            responses = List.of();
        }
        if (responses.isEmpty()) {
            describeUnchangedTopic();
        } else if (responses.stream()
                .flatMap(response -> response.topicMetadata().stream())
                .anyMatch(found -> !found.topicId().equals(topic.topicId()))) {
            throw new KafkaException("the id of " + source + " has changed");
        }
    }

    /** The consumer reconnects without an error, and a new connection may lead to a restored cluster. */
    private boolean rewindAfterReconnect() {
        if (countConnections() == connectionCount) {
            return false;
        }
        assignPartitions();
        return true;
    }

    private long countConnections() {
        return ((Number) connectionCountMetric.metricValue()).longValue();
    }

    /** Returns the records that continue the copied ones, and updates the fingerprints. */
    private ConsumerRecords<byte[], byte[]> verifyRecords(ConsumerRecords<byte[], byte[]> polled) {
        Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> newRecords = new HashMap<>();
        Map<TopicPartition, OffsetAndMetadata> endOffsets = new HashMap<>();
        for (TopicPartition partition : polled.partitions()) {
            List<ConsumerRecord<byte[], byte[]>> records = polled.records(partition);
            ConsumerRecord<byte[], byte[]> first = records.get(0);
            // After an accepted loss of the copied record, the first one is that after the gap.
            boolean isCopiedOffset =
                    unverifiedPartitions.remove(partition) && first.offset() < getNextOffset(partition);
            RecordFingerprint copied = fingerprints.get(partition.partition());
            // After an offset gap, a job writes the lost rows again that followed its last commit.
            boolean mayRepeat = copied != null
                    && !copied.hasSkipTimestamp()
                    && first.offset() > getNextOffset(partition)
                    && first.timestamp() <= copied.timestampMs();
            if (mayRepeat || (isCopiedOffset && !Objects.requireNonNull(copied).matchesRecord(first))) {
                skipReplacedRecords(partition);
                continue;
            }
            ConsumerRecord<byte[], byte[]> last = records.get(records.size() - 1);
            endOffsets.put(partition, new OffsetAndMetadata(last.offset() + 1));
            List<ConsumerRecord<byte[], byte[]>> uncopiedRecords = records.stream()
                    .skip(isCopiedOffset ? 1 : 0)
                    .dropWhile(record -> copied != null
                            && copied.hasSkipTimestamp()
                            && record.timestamp() <= copied.skipTimestampMs())
                    .toList();
            if (!uncopiedRecords.isEmpty()) {
                newRecords.put(partition, uncopiedRecords);
                fingerprints.put(partition.partition(), computeFingerprint(last));
            } else if (copied != null) {
                fingerprints.put(partition.partition(), copied.skipRecord(last));
            }
        }
        return new ConsumerRecords<>(newRecords, endOffsets);
    }

    /** A partition's timestamps never decrease, so every record after the last copied timestamp is new. */
    private void skipReplacedRecords(TopicPartition partition) {
        TopicDescription current = describeUnchangedTopic();
        RecordFingerprint lost =
                Objects.requireNonNull(fingerprints.get(partition.partition())).markLost();
        Sessions.reportLoss(
                settings,
                source + " has lost records: the copied one at offset="
                        + (getNextOffset(partition) - 1) + " of partition="
                        + partition.partition() + " is missing or replaced, as after the restore of a cold copy");
        long nextOffset = findUncopiedOffset(partition, lost);
        // The next poll skips the record before nextOffset and stores its fingerprint, which detects another restore.
        resetPosition(partition, nextOffset > fetchStartOffset(current, partition) ? nextOffset - 1 : nextOffset);
        fingerprints.put(partition.partition(), lost);
    }

    /** Returns the first offset after the last copied timestamp, or the partition's end. */
    private long findUncopiedOffset(TopicPartition partition, RecordFingerprint lost) {
        long endOffset = Objects.requireNonNull(source.fetchEndOffsets(topic).get(partition))
                .offset();
        OffsetAndTimestamp found = consumer.offsetsForTimes(Map.of(partition, Math.max(0, lost.skipTimestampMs() + 1)))
                .get(partition);
        return found == null ? endOffset : found.offset();
    }

    private long getNextOffset(TopicPartition partition) {
        return getPosition().getOffset(partition.partition());
    }

    private long fetchStartOffset(TopicDescription current, TopicPartition partition) {
        return Objects.requireNonNull(
                        source.fetchPositions(current, OffsetSpec.earliest()).get(partition))
                .offset();
    }

    /** Keeps the fingerprint: a record before {@code nextOffset} can return only by a restore. */
    private void resetPosition(TopicPartition partition, long nextOffset) {
        unverifiedPartitions.remove(partition);
        OffsetAndMetadata next = new OffsetAndMetadata(nextOffset);
        nextOffsets.put(partition.partition(), next);
        consumer.seek(partition, next);
    }

    private TopicDescription describeUnchangedTopic() {
        TopicDescription current = source.describeTopic();
        if (!current.topicId().equals(topic.topicId())
                || current.partitions().size() != topic.partitions().size()) {
            throw new KafkaException("the id or the partition count of " + source + " has changed");
        }
        return current;
    }

    /** The consumer's broker may be a deposed leader, so only the confirmed leader decides what is lost. */
    private void skipLostRecords(TopicPartition partition) {
        TopicDescription current = describeUnchangedTopic();
        OffsetAndMetadata position = Objects.requireNonNull(nextOffsets.get(partition.partition()));
        long offset = position.offset();
        long startOffset = fetchStartOffset(current, partition);
        ListOffsetsResultInfo end =
                Objects.requireNonNull(source.fetchEndOffsets(current).get(partition));
        long endOffset = end.offset();
        if (offset == startOffset && unverifiedPartitions.contains(partition)) {
            // Retention has deleted only copied records.
            resetPosition(partition, offset);
            return;
        } else if (offset > startOffset && fingerprints.containsKey(partition.partition())) {
            skipReplacedRecords(partition);
            return;
        }
        // Gangway's log reports no epochs here, and confirms its leadership itself.
        if (end.leaderEpoch().isPresent()) {
            int leaderEpoch = end.leaderEpoch().get();
            try (LogEndReader logEnds = new LogEndReader(source)) {
                long epochEnd = logEnds.fetchEpochEnd(
                        current,
                        partition.partition(),
                        leaderEpoch,
                        position.leaderEpoch().orElse(leaderEpoch));
                if (startOffset <= offset && offset <= epochEnd) {
                    throw new KafkaException(
                            "a deposed leader has answered for partition=" + partition.partition() + " of " + source);
                }
                // After an unclean leader election, other records have the offsets from the epoch's end on.
                offset = epochEnd < 0 ? offset : Math.min(offset, epochEnd);
            }
        }
        Sessions.reportLoss(
                settings,
                source + " has lost records at offset=" + offset + " of partition=" + partition.partition()
                        + ", which now has the offsets from " + startOffset + " to " + endOffset);
        resetPosition(partition, Math.max(startOffset, Math.min(offset, endOffset)));
    }

    int getTopicPartitionCount() {
        return topic.partitions().size();
    }

    /** The position after the polled records. Later polls change it. */
    SourcePosition getPosition() {
        return new SourcePosition(
                topic.topicId(), Collections.unmodifiableMap(nextOffsets), Collections.unmodifiableMap(fingerprints));
    }

    @Override
    public void close() {
        consumer.close();
        leaderClient.close();
    }
}
