package dev.gangway.verifier.recount;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.verifier.job.Corrections;
import dev.gangway.verifier.job.Job;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A random JSON input and its correct output, computed directly from the definitions with the true watermarks. */
public final class ReferenceJob {
    public static final int PARTITION_COUNT = 3;
    public static final long START_MS = 1_000_000_000_000L;

    /** A record and the time from which consumers see it. */
    public record Published(LogRecord record, long visibleFromMs) {}

    private record Event(int id, int card, long eventTimeMs, long watermarkMs, LogRecord record) {
        long getEffectiveTimeMs() {
            return Math.max(eventTimeMs, watermarkMs);
        }

        boolean isLate() {
            return eventTimeMs < watermarkMs;
        }
    }

    private record Row(String topic, String key, String value, long timeMs) {}

    private final List<Published> log = new ArrayList<>();
    private final List<Event> events = new ArrayList<>();
    private final List<Event> canonicalCopies = new ArrayList<>();
    private final List<Row> rows = new ArrayList<>();
    private final Map<String, Long> endOffsets = new HashMap<>();
    /** For each append time, the job's watermark from then on. */
    private final TreeMap<Long, Long> jobWatermarks = new TreeMap<>();

    private final Job job;
    private final Random random;
    private final int unitMs;

    /** Every duration of the job and the input is a small multiple of {@code unitMs}, which makes ties frequent. */
    public ReferenceJob(long seed, int unitMs, int recordCount, boolean deduplicates, boolean isBackfill) {
        this.unitMs = unitMs;
        random = new Random(seed);
        job = new Job(
                        new Job.Source(
                                "input",
                                null,
                                "time",
                                2L * unitMs,
                                10L * unitMs,
                                0,
                                0,
                                isBackfill,
                                Job.Source.EARLIEST),
                        deduplicates ? new Job.Deduplicate("id", (5L + random.nextInt(30)) * unitMs, "unique") : null,
                        List.of(
                                createWindow(unitMs, false, "instant"),
                                createWindow(3L * unitMs, random.nextBoolean(), "hopping")),
                        "exceptions")
                .replaceCorrections(
                        Corrections.createCorrections("corrections", (10L + random.nextInt(30)) * unitMs, null));
        generateInput(recordCount);
        selectCanonicalCopies();
        job.windows().forEach(window -> rows.addAll(countWindows(window, canonicalCopies)));
        job.windows().forEach(this::addCorrections);
        rows.sort(Comparator.comparingLong(Row::timeMs));
        rows.forEach(this::publishRow);
    }

    public Job getJob() {
        return job;
    }

    public List<Published> getLog() {
        return log;
    }

    public List<LogRecord> listRecords() {
        return new ArrayList<>(log.stream().map(Published::record).toList());
    }

    /** Returns the watermark at the time before which {@code delayedLog}, a copy of the log, lacks no row at {@code nowMs}. */
    public long findCommittedWatermarkMs(List<Published> delayedLog, long nowMs) {
        long completeMs = IntStream.range(0, delayedLog.size())
                .filter(index -> delayedLog.get(index).visibleFromMs() > nowMs)
                .mapToLong(index -> log.get(index).visibleFromMs() - 1)
                .reduce(nowMs, Math::min);
        var entry = jobWatermarks.floorEntry(completeMs);
        return entry == null ? Recount.START_MS : entry.getValue();
    }

    private static Job.Window createWindow(long slideMs, boolean emitsEveryWindow, String topic) {
        return new Job.Window(
                "card", List.of(6 * slideMs, 2 * slideMs), List.of("long", "short"), slideMs, emitsEveryWindow, topic);
    }

    private void generateInput(int recordCount) {
        Job.Source source = job.source();
        long[] watermarks = IntStream.range(0, PARTITION_COUNT)
                .mapToLong(partition -> source.isBackfill() ? Recount.START_MS : START_MS - 20L * unitMs)
                .toArray();
        long nowMs = START_MS;
        for (int index = 0; index < recordCount; index++) {
            nowMs += (long) random.nextInt(2) * unitMs;
            int partition = random.nextInt(PARTITION_COUNT);
            if (!source.isBackfill() && random.nextInt(3) == 0) {
                long candidateMs = nowMs - source.maxOutOfOrdernessMs() - (long) random.nextInt(6) * unitMs;
                watermarks[partition] = Math.max(watermarks[partition], candidateMs);
            }
            appendEvent(partition, nowMs, watermarks[partition]);
            jobWatermarks.put(nowMs, Arrays.stream(watermarks).min().orElseThrow());
        }
        jobWatermarks.put(nowMs + 1, Recount.END_MS);
    }

    /** Appends a new event, a copy, a changed copy or a malformed record. */
    private void appendEvent(int partition, long nowMs, long watermarkMs) {
        Event earlier = events.isEmpty() ? null : events.get(Math.max(0, events.size() - 1 - random.nextInt(60)));
        int kind = earlier == null ? 9 : random.nextInt(10);
        int id = kind < 4 ? earlier.id() : log.size();
        int card = kind < 2 ? earlier.card() : random.nextInt(4);
        long timeMs = kind < 3
                ? earlier.eventTimeMs()
                : nowMs + (long) (random.nextInt(8) == 0 ? random.nextInt(60) - 45 : -random.nextInt(5)) * unitMs;
        boolean isMalformed = random.nextInt(30) == 0;
        String value = "{\"id\":" + id + ",\"card\":" + card + (isMalformed ? "" : ",\"time\":" + timeMs) + "}";
        Event event = new Event(id, card, timeMs, watermarkMs, appendRecord("input", partition, nowMs, null, value));
        if (isMalformed) {
            addException("malformed", event);
        } else if (timeMs > nowMs + job.source().maxClockSkewMs()) {
            addException("future", event);
        } else if (job.deduplicate() != null
                && timeMs < watermarkMs - job.deduplicate().retentionMs()) {
            addException("expired", event);
        } else {
            events.add(event);
        }
    }

    private void selectCanonicalCopies() {
        events.sort(Comparator.comparingLong(Event::getEffectiveTimeMs)
                .thenComparing(Event::isLate)
                .thenComparingInt(event -> event.record().partition())
                .thenComparingLong(event -> event.record().offset()));
        Map<Integer, Long> canonicalTimes = new HashMap<>();

        for (Event event : events) {
            if (job.deduplicate() != null) {
                Long canonicalMs = canonicalTimes.get(event.id());
                if (canonicalMs != null
                        && event.getEffectiveTimeMs() - canonicalMs
                                <= job.deduplicate().retentionMs()) {
                    continue;
                }
                canonicalTimes.put(event.id(), event.getEffectiveTimeMs());
                rows.add(new Row(
                        "unique", null, new String(event.record().value(), UTF_8), event.getEffectiveTimeMs() + 1));
            }
            canonicalCopies.add(event);
            if (event.isLate()) {
                addException("late", event);
            }
        }
    }

    /** Compares the rows of {@code window} with those that the canonical copies would give if none were late. */
    public RecountResult.PlainDifference compareWithPlainRecount(Job.Window window) {
        List<Event> onTimeCopies = canonicalCopies.stream()
                .map(copy -> new Event(copy.id(), copy.card(), copy.eventTimeMs(), Recount.START_MS, copy.record()))
                .toList();
        List<Row> actualRows = countWindows(window, canonicalCopies);
        long changedCount = actualRows.stream()
                .filter(row -> window.sizesMs().stream()
                        .anyMatch(sizeMs ->
                                findCounted(canonicalCopies, Integer.parseInt(row.key()), row.timeMs(), sizeMs)
                                                .size()
                                        != findCounted(onTimeCopies, Integer.parseInt(row.key()), row.timeMs(), sizeMs)
                                                .size()))
                .count();
        long missingCount = countWindows(window, onTimeCopies).stream()
                .filter(plain -> actualRows.stream()
                        .noneMatch(row -> row.key().equals(plain.key()) && row.timeMs() == plain.timeMs()))
                .count();
        return new RecountResult.PlainDifference(changedCount, missingCount);
    }

    /** Applies each round to the current values, as a consumer does. */
    private void addCorrections(Job.Window window) {
        long intervalMs = Corrections.computeIntervalMs(window);
        Map<String, Row> current = indexRows(countWindows(window, canonicalCopies));
        for (long roundMs : canonicalCopies.stream()
                .filter(Event::isLate)
                .mapToLong(copy -> (copy.watermarkMs() / intervalMs + 1) * intervalMs)
                .distinct()
                .sorted()
                .toArray()) {
            Map<String, Row> plain = indexRows(countWindows(
                    window,
                    canonicalCopies.stream()
                            .map(copy -> copy.watermarkMs() < roundMs && isCorrected(copy)
                                    ? new Event(
                                            copy.id(), copy.card(), copy.eventTimeMs(), Recount.START_MS, copy.record())
                                    : copy)
                            .toList()));
            for (String identity : new TreeSet<>(Stream.concat(current.keySet().stream(), plain.keySet().stream())
                    .toList())) {
                if (!Objects.equals(plain.get(identity), current.get(identity))) {
                    Row row = plain.getOrDefault(identity, current.get(identity));
                    String prefix =
                            "{\"topic\":\"" + row.topic() + "\",\"deleted\":" + !plain.containsKey(identity) + ",";
                    rows.add(new Row(
                            "corrections", row.key(), prefix + row.value().substring(1), roundMs));
                }
            }
            current = plain;
        }
    }

    private boolean isCorrected(Event copy) {
        return copy.watermarkMs() - copy.eventTimeMs()
                <= job.corrections().maxLateness().currentMs();
    }

    private static Map<String, Row> indexRows(List<Row> countRows) {
        return countRows.stream().collect(Collectors.toMap(row -> row.key() + ":" + row.timeMs(), row -> row));
    }

    private static List<Row> countWindows(Job.Window window, List<Event> copies) {
        List<Row> countRows = new ArrayList<>();
        long slideMs = window.slideMs();
        TreeSet<Long> windowEnds = new TreeSet<>();
        for (Event copy : copies) {
            IntStream.rangeClosed(1, 7)
                    .forEach(step -> windowEnds.add((copy.getEffectiveTimeMs() / slideMs + step) * slideMs));
        }
        for (long windowEnd : windowEnds) {
            for (int card = 0; card < 4; card++) {
                List<Event> counted =
                        findCounted(copies, card, windowEnd, window.sizesMs().get(0));
                if (counted.stream()
                        .anyMatch(copy ->
                                window.emitsEveryWindow() || copy.getEffectiveTimeMs() >= windowEnd - slideMs)) {
                    String value = String.format(
                            "{\"card\":%d,\"window_end\":%d,\"long\":%d,\"short\":%d}",
                            card,
                            windowEnd,
                            counted.size(),
                            findCounted(
                                            copies,
                                            card,
                                            windowEnd,
                                            window.sizesMs().get(1))
                                    .size());
                    countRows.add(new Row(window.outputTopic(), Integer.toString(card), value, windowEnd));
                }
            }
        }
        return countRows;
    }

    private static List<Event> findCounted(List<Event> copies, int card, long windowEnd, long sizeMs) {
        return copies.stream()
                .filter(copy -> copy.card() == card && copy.getEffectiveTimeMs() < windowEnd)
                .filter(copy -> copy.eventTimeMs() >= windowEnd - sizeMs && copy.eventTimeMs() < windowEnd)
                .toList();
    }

    private void addException(String reason, Event event) {
        String id = job.deduplicate() == null ? null : Integer.toString(event.id());
        String value = String.format(
                "{\"reason\":\"%s\",\"partition\":%d,\"offset\":%d,\"watermark\":%d,\"event_id\":%s,\"detail\":\"%s\"}",
                reason,
                event.record().partition(),
                event.record().offset(),
                event.watermarkMs(),
                id,
                reason.equals("late") && !isCorrected(event) ? "not corrected" : "time");
        rows.add(new Row("exceptions", id, value, event.watermarkMs() + 1));
    }

    private void publishRow(Row row) {
        long visibleFromMs = jobWatermarks.entrySet().stream()
                .filter(entry -> entry.getValue() >= row.timeMs())
                .findFirst()
                .orElseThrow()
                .getKey();
        int partition = Math.floorMod((row.key() == null ? row.value() : row.key()).hashCode(), PARTITION_COUNT);
        LogRecord record = appendRecord(row.topic(), partition, visibleFromMs, row.key(), row.value());
        if (row.topic().equals("corrections")) {
            log.set(
                    log.size() - 1,
                    new Published(
                            new LogRecord(
                                    row.topic(),
                                    partition,
                                    record.offset(),
                                    row.timeMs(),
                                    record.key(),
                                    record.value()),
                            visibleFromMs));
        }
    }

    private LogRecord appendRecord(String topic, int partition, long timeMs, String key, String value) {
        long offset = endOffsets.merge(topic + partition, 1L, Long::sum) - 1;
        LogRecord record = new LogRecord(
                topic, partition, offset, timeMs, key == null ? null : key.getBytes(UTF_8), value.getBytes(UTF_8));
        log.add(new Published(record, timeMs));
        return record;
    }
}
