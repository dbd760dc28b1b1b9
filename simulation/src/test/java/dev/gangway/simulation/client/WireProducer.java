package dev.gangway.simulation.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.cluster.SimulatedCluster;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.jspecify.annotations.Nullable;

/**
 * A producer on the Kafka protocol, with the rules by which stock clients follow a new leader. Its event ids are its name and a
 * counter, and its events are up to 20 ms old.
 */
public final class WireProducer {
    /** The modelled clients. */
    public enum Kind {
        /** Follows only the hint of an error, and then retries without a backoff, one batch of a partition at a time. */
        JAVA("apache-kafka-java", 10, true),
        /** Follows every hint, once the partition's requests are answered. */
        LIBRDKAFKA("librdkafka", 10, true),
        /** Follows every hint at once, and has no limit of unanswered requests. */
        LIBRDKAFKA_WITHOUT_ID("librdkafka", 10, false),
        /** Gets no hints. */
        OLD_CLIENT("other", 7, true),
        OLD_CLIENT_WITHOUT_ID("other", 7, false);

        final String softwareName;
        final short version;
        public final boolean idempotent;

        Kind(String softwareName, int version, boolean idempotent) {
            this.softwareName = softwareName;
            this.version = (short) version;
            this.idempotent = idempotent;
        }
    }

    /**
     * The client's {@code request.timeout.ms} (0 for none), {@code max.in.flight.requests.per.connection}, {@code batch.size}
     * in records, and {@code max.request.size} in batches.
     */
    public record Limits(long requestTimeoutMs, int maxInFlightRequests, int maxBatchRecords, int maxRequestBatches) {
        static final Limits NONE = new Limits(0, PartitionWriter.MAX_IN_FLIGHT, Integer.MAX_VALUE, Integer.MAX_VALUE);
    }

    private static final long LINGER_MS = 5;
    private static final long BACKOFF_MS = 100;
    private static final Duration METADATA_DELAY = Duration.ofMillis(2);
    private static final int MAX_DISORDER_MS = 20;

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Environment environment;
    private final Kind kind;
    private final int producerId;
    private final List<Partition> partitions;
    private final Map<Integer, NodeConnection> connectionsByBrokerId = new TreeMap<>();
    private Limits limits = Limits.NONE;
    private long timestampAgeMs;
    private long requestCount;
    private int eventCount;
    private int metadataBrokerId = -1;
    private boolean ended;

    private static final class Partition {
        final TopicInfo topic;
        final int index;
        final Deque<Batch> batches = new ArrayDeque<>();
        final List<String> eventIds = new ArrayList<>();
        int leaderId;
        long lastRequestIndex;
        long lastSendMs;

        Partition(TopicInfo topic, int index) {
            this.topic = topic;
            this.index = index;
        }
    }

    private static final class Batch {
        final Partition partition;
        final int sequence;
        final List<SimpleRecord> records = new ArrayList<>();
        long sendTimeMs;
        int brokerId = -1;
        boolean inFlight;

        Batch(Partition partition, int sequence, long sendTimeMs) {
            this.partition = partition;
            this.sequence = sequence;
            this.sendTimeMs = sendTimeMs;
        }
    }

    /** Sends {@code eventsPerGap} events to consecutive partitions, after gaps of {@code meanGapMs}. */
    public WireProducer(
            SimulatedCluster cluster, String topicName, Kind kind, int producerId, int meanGapMs, int eventsPerGap) {
        this(cluster, List.of(topicName), kind, producerId, meanGapMs, eventsPerGap);
    }

    /** The partitions of {@code topicNames} are numbered consecutively. */
    public WireProducer(
            SimulatedCluster cluster,
            List<String> topicNames,
            Kind kind,
            int producerId,
            int meanGapMs,
            int eventsPerGap) {
        this.cluster = cluster;
        this.kind = kind;
        this.producerId = producerId;
        simulator = cluster.getSimulator();
        environment = simulator.addHost("producer-" + producerId).start().createEnvironment();
        partitions = topicNames.stream()
                .map(cluster::getTopic)
                .flatMap(topic ->
                        IntStream.range(0, topic.partitionCount()).mapToObj(index -> new Partition(topic, index)))
                .toList();
        refreshMetadata();
        addEvents(meanGapMs, eventsPerGap);
    }

    public void setLimits(Limits limits) {
        this.limits = limits;
    }

    /** The application sets each record's Kafka timestamp {@code ageMs} in the past. Its event time stays current. */
    public void setTimestampAgeMs(long ageMs) {
        timestampAgeMs = ageMs;
    }

    /** A Metadata request follows each produce request to the present leader of partition 0. A node runs it alone. */
    public void enableMetadataRequests() {
        metadataBrokerId = partitions.get(0).leaderId;
    }

    public Kind getKind() {
        return kind;
    }

    public String getIdPrefix() {
        return "p" + producerId + "-";
    }

    /** In the order of their sending. */
    public List<String> getEventIds(int partition) {
        return partitions.get(partition).eventIds;
    }

    public void endSchedule() {
        ended = true;
    }

    public boolean isAcknowledged() {
        return partitions.stream().allMatch(partition -> partition.batches.isEmpty());
    }

    /** librdkafka learns a partition's leader only from a response for that partition, so it needs a batch since {@code sinceMs}. */
    public boolean usesCurrentLeaders(long sinceMs) {
        return partitions.stream()
                .filter(partition -> !kind.softwareName.equals("librdkafka") || partition.lastSendMs >= sinceMs)
                .allMatch(partition -> partition.leaderId == findLeaderId(partition));
    }

    private int findLeaderId(Partition partition) {
        String nodeId = cluster.getShard(partition.topic, partition.index).leader();
        return cluster.refreshTopology().nodes().stream()
                .filter(node -> node.id().equals(nodeId))
                .findFirst()
                .orElseThrow()
                .brokerId();
    }

    private void refreshMetadata() {
        partitions.forEach(partition -> partition.leaderId = findLeaderId(partition));
        sendBatches();
    }

    private void addEvents(int meanGapMs, int eventsPerGap) {
        if (ended) {
            return;
        }
        long nowMs = simulator.getCurrentTimeMs();
        int firstIndex = simulator.getRandom().nextInt(partitions.size());
        for (int count = 0; count < eventsPerGap; count++) {
            Partition partition = partitions.get((firstIndex + count) % partitions.size());
            if (partition.batches.isEmpty()
                    || partition.batches.getLast().brokerId >= 0
                    || partition.batches.getLast().records.size() >= limits.maxBatchRecords()) {
                partition.batches.add(new Batch(partition, partition.eventIds.size(), nowMs + LINGER_MS));
            }
            String eventId = getIdPrefix() + eventCount++;
            partition.eventIds.add(eventId);
            String value = "{\"event_id\":\"%s\",\"event_time\":%d}"
                    .formatted(eventId, nowMs - simulator.getRandom().nextInt(MAX_DISORDER_MS));
            partition.batches.getLast().records.add(new SimpleRecord(nowMs - timestampAgeMs, value.getBytes(UTF_8)));
        }
        simulator.scheduleAction(Duration.ofMillis(LINGER_MS), this::sendBatches);
        simulator.scheduleAction(
                Duration.ofMillis(simulator.getRandom().nextInt(1, 2 * meanGapMs)),
                () -> addEvents(meanGapMs, eventsPerGap));
    }

    private void sendBatches() {
        for (boolean hasSent = true; hasSent; ) {
            hasSent = false;
            Map<Integer, List<Batch>> batchesByBrokerId = new TreeMap<>();
            for (Partition partition : partitions) {
                Batch batch = findSendableBatch(partition);
                if (batch != null) {
                    batchesByBrokerId
                            .computeIfAbsent(partition.leaderId, unused -> new ArrayList<>())
                            .add(batch);
                }
            }
            for (Map.Entry<Integer, List<Batch>> entry : batchesByBrokerId.entrySet()) {
                List<Batch> batches = entry.getValue();
                if (batches.size() > limits.maxRequestBatches()) {
                    // A Java client serves the partitions in turn.
                    batches.sort(Comparator.comparingLong(batch -> batch.partition.lastRequestIndex));
                    batches.subList(limits.maxRequestBatches(), batches.size()).clear();
                }
                batches.sort((first, second) -> Long.compare(first.sendTimeMs, second.sendTimeMs));
                hasSent |= connectionsByBrokerId
                        .computeIfAbsent(entry.getKey(), NodeConnection::new)
                        .trySend(kind.softwareName.equals("librdkafka") ? batches.subList(0, 1) : batches);
            }
        }
    }

    private @Nullable Batch findSendableBatch(Partition partition) {
        boolean hasInFlight = false;
        for (Batch batch : partition.batches) {
            if (!batch.inFlight) {
                boolean isRetry = batch.brokerId >= 0;
                boolean skipsBackoff = kind == Kind.JAVA && isRetry && batch.brokerId != partition.leaderId;
                boolean isDue = skipsBackoff || batch.sendTimeMs <= simulator.getCurrentTimeMs();
                return isDue && !(isRetry && hasInFlight && kind.idempotent) ? batch : null;
            } else if (kind == Kind.LIBRDKAFKA && batch.brokerId != partition.leaderId) {
                return null;
            }
            hasInFlight = true;
        }
        return null;
    }

    private void scheduleRetry(Batch batch) {
        batch.inFlight = false;
        batch.sendTimeMs = simulator.getCurrentTimeMs() + BACKOFF_MS;
        simulator.scheduleAction(METADATA_DELAY, this::refreshMetadata);
        simulator.scheduleAction(Duration.ofMillis(BACKOFF_MS), this::refreshMetadata);
    }

    private final class NodeConnection implements Connection.Listener {
        final int brokerId;
        final Connection connection;
        final Deque<List<Batch>> requests = new ArrayDeque<>();
        long responseCount;
        boolean ready;

        NodeConnection(int brokerId) {
            this.brokerId = brokerId;
            LogNodeInfo node = cluster.refreshTopology().nodes().stream()
                    .filter(info -> info.brokerId() == brokerId)
                    .findFirst()
                    .orElseThrow();
            connection = environment.network().connect(node.kafkaAddress(), this);
            sendRequest(
                    new ApiVersionsRequestData()
                            .setClientSoftwareName(kind.softwareName)
                            .setClientSoftwareVersion("1"),
                    (short) 3);
        }

        boolean trySend(List<Batch> batches) {
            if (!ready || (kind != Kind.LIBRDKAFKA_WITHOUT_ID && requests.size() >= limits.maxInFlightRequests())) {
                return false;
            }
            ProduceRequestData request =
                    new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
            Map<String, ProduceRequestData.TopicProduceData> dataByTopic = new TreeMap<>();
            List<Batch> sentBatches = batches.stream()
                    .sorted(Comparator.comparing(batch -> batch.partition.topic.name()))
                    .toList();
            for (Batch batch : sentBatches) {
                ProduceRequestData.TopicProduceData data = dataByTopic.computeIfAbsent(
                        batch.partition.topic.name(), name -> new ProduceRequestData.TopicProduceData().setName(name));
                batch.inFlight = true;
                batch.partition.lastRequestIndex = requestCount;
                batch.partition.lastSendMs = simulator.getCurrentTimeMs();
                batch.brokerId = brokerId;
                SimpleRecord[] records = batch.records.toArray(SimpleRecord[]::new);
                data.partitionData()
                        .add(new ProduceRequestData.PartitionProduceData()
                                .setIndex(batch.partition.index)
                                .setRecords(
                                        kind.idempotent
                                                ? MemoryRecords.withIdempotentRecords(
                                                        Compression.NONE,
                                                        producerId,
                                                        (short) 0,
                                                        batch.sequence,
                                                        records)
                                                : MemoryRecords.withRecords(Compression.NONE, records)));
            }
            request.topicData().addAll(dataByTopic.values());
            requestCount++;
            requests.add(sentBatches);
            sendRequest(request, kind.version);
            if (limits.requestTimeoutMs() > 0) {
                long requestIndex = responseCount + requests.size() - 1;
                simulator.scheduleAction(
                        Duration.ofMillis(limits.requestTimeoutMs()), () -> expireRequest(requestIndex));
            }
            if (brokerId == metadataBrokerId) {
                requests.add(List.of());
                sendRequest(new MetadataRequestData(), (short) 12);
            }
            return true;
        }

        private void expireRequest(long requestIndex) {
            if (ready && responseCount <= requestIndex) {
                connection.close();
                onClose();
            }
        }

        private void sendRequest(ApiMessage body, short version) {
            RequestHeader header = new RequestHeader(ApiKeys.forId(body.apiKey()), version, "test", 0);
            connection.sendFrame(Unpooled.wrappedBuffer(
                    RequestUtils.serialize(header.data(), header.headerVersion(), body, version)));
        }

        @Override
        public void onFrame(ByteBuf frame) {
            if (ready) {
                handleResponse(frame.nioBuffer());
            }
            ready = true;
            sendBatches();
        }

        private void handleResponse(ByteBuffer response) {
            responseCount++;
            List<Batch> batches = requests.remove();
            if (batches.isEmpty()) {
                return;
            }
            ByteBufferAccessor input = new ByteBufferAccessor(response);
            new ResponseHeaderData().read(input, ApiKeys.PRODUCE.responseHeaderVersion(kind.version));
            var results = new ProduceResponseData(input, kind.version)
                    .responses().stream()
                            .flatMap(topic -> topic.partitionResponses().stream())
                            .iterator();
            for (Batch batch : batches) {
                ProduceResponseData.PartitionProduceResponse result = results.next();
                Errors error = Errors.forCode(result.errorCode());
                boolean succeeded = error == Errors.NONE || error == Errors.DUPLICATE_SEQUENCE_NUMBER;
                if (result.currentLeader().leaderId() >= 0 && !(kind == Kind.JAVA && succeeded)) {
                    batch.partition.leaderId = result.currentLeader().leaderId();
                }
                if (succeeded) {
                    batch.partition.batches.remove(batch);
                } else {
                    scheduleRetry(batch);
                }
            }
        }

        /** The next connection follows a backoff. */
        @Override
        public void onClose() {
            ready = false;
            requests.forEach(batches -> batches.forEach(WireProducer.this::scheduleRetry));
            simulator.scheduleAction(Duration.ofMillis(BACKOFF_MS), () -> {
                connectionsByBrokerId.remove(brokerId);
                refreshMetadata();
            });
        }
    }
}
