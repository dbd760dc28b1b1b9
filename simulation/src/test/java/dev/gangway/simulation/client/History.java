package dev.gangway.simulation.client;

import static dev.gangway.simulation.Invariants.require;

import dev.gangway.verifier.lateness.Outage;
import dev.gangway.verifier.lateness.Send;
import dev.gangway.verifier.lateness.SendRecord;
import dev.gangway.verifier.recount.LogRecord;
import dev.gangway.verifier.recount.LookupAnswer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Every record that a client has had acknowledged or has read. An offset never gets a second, different record. */
public final class History {
    private final Map<String, Map<Integer, NavigableMap<Long, LogRecord>>> recordsByTopic = new TreeMap<>();
    private final Set<Location> onTimeLocations = new HashSet<>();

    private final List<Send> fleetSends = new ArrayList<>();
    private final Map<Send, Outage> silencesBySend = new HashMap<>();
    private int fleetProducerCount;

    private final List<LookupAnswer> lookupAnswers = new ArrayList<>();

    private record Location(String topic, int partition, long offset) {}

    void addRecord(LogRecord record) {
        LogRecord known = getPartition(record.topic(), record.partition()).putIfAbsent(record.offset(), record);
        require(
                known == null
                        || (known.timestampMs() == record.timestampMs()
                                && Arrays.equals(known.key(), record.key())
                                && Arrays.equals(known.value(), record.value())),
                "the record at topic=%s partition=%d offset=%d has changed",
                record.topic(),
                record.partition(),
                record.offset());
    }

    public void addRecords(History other) {
        other.getTopics().forEach(topic -> other.listRecords(topic).forEach(this::addRecord));
    }

    void markOnTime(LogRecord record) {
        onTimeLocations.add(new Location(record.topic(), record.partition(), record.offset()));
    }

    /** Whether a producer that is never idle created the record on time. */
    public boolean isOnTime(String topic, int partition, long offset) {
        return onTimeLocations.contains(new Location(topic, partition, offset));
    }

    void addFleetProducer() {
        fleetProducerCount++;
    }

    /** {@code lastSilence} is the last one that the producer has waited for in the record's partition. */
    void addFleetSend(Send send, @Nullable Outage lastSilence) {
        fleetSends.add(send);
        if (lastSilence != null && send.readyTimeMs() <= lastSilence.endMs()) {
            silencesBySend.put(send, lastSilence);
        }
    }

    /** Whether {@code send} waited for a host that had by then been without power for over {@code durationMs}. */
    public boolean hasWaitedForSilentHost(Send send, long durationMs) {
        Outage silence = silencesBySend.get(send);
        return silence != null && silence.endMs() - silence.startMs() > durationMs;
    }

    /** Every acknowledged record of the fleet producers, which write to the live topic. */
    public SendRecord getFleetSends() {
        return new SendRecord(fleetProducerCount, fleetSends);
    }

    /** By offset. */
    public NavigableMap<Long, LogRecord> getPartition(String topic, int partition) {
        return recordsByTopic
                .computeIfAbsent(topic, name -> new TreeMap<>())
                .computeIfAbsent(partition, index -> new TreeMap<>());
    }

    /** Partition by partition, in offset order. */
    public List<LogRecord> listRecords(String topic) {
        return recordsByTopic.getOrDefault(topic, Map.of()).values().stream()
                .flatMap(records -> records.values().stream())
                .toList();
    }

    public List<LookupAnswer> getLookupAnswers() {
        return lookupAnswers;
    }

    /** Of a random partition. */
    @Nullable
    LogRecord findLastRecord(String topic, RandomGenerator random) {
        List<NavigableMap<Long, LogRecord>> partitions = recordsByTopic.get(topic).values().stream()
                .filter(records -> !records.isEmpty())
                .toList();
        return partitions.isEmpty()
                ? null
                : partitions.get(random.nextInt(partitions.size())).lastEntry().getValue();
    }

    public Set<String> getTopics() {
        return recordsByTopic.keySet();
    }
}
