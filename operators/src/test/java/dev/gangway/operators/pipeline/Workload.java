package dev.gangway.operators.pipeline;

import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/** A random job and its input, in order of effective time. */
record Workload(JobSpec job, List<Event> events) {
    private static final long YEAR_MS = 365L * 24 * 3600 * 1000;
    private static final long[] START_TIMES = {-70, 0, 1_800_000_000_000L, (1L << 32) - 90, -(1L << 60), 1L << 60};
    private static final long[] SLIDES_MS = {1, 1, 2, 7, 100, YEAR_MS};

    /** Many copies share an id and a time, fall on the retention's boundary, are late, or have a hot key. */
    static Workload generateWorkload(Random random, int eventCount, int maxKeyCount, int maxSlidesPerWindow) {
        JobSpec.Window[] windows = new JobSpec.Window[1 + random.nextInt(2)];
        for (int index = 0; index < windows.length; index++) {
            windows[index] = generateWindow(random, index + 1, maxSlidesPerWindow);
        }
        long retentionMs = random.nextInt(5) == 0 ? Jobs.NO_DEDUPLICATION : 1 + random.nextInt(eventCount / 4 + 1);
        JobSpec job = Jobs.createJob(1 + random.nextInt(3), retentionMs, windows);

        int idCount = 1 + random.nextInt(4 * eventCount);
        int keyCount = 1 + random.nextInt(maxKeyCount);
        int eventsPerMs = 1 + random.nextInt(10);
        double lateShare = random.nextInt(3) * 0.15;
        double hotShare = random.nextInt(2) * Math.min(0.5, 200.0 / eventCount);
        long time = START_TIMES[random.nextInt(START_TIMES.length)];
        List<Event> events = new ArrayList<>();
        for (int index = 0; index < eventCount; index++) {
            time += random.nextInt(eventsPerMs) == 0 ? 1 + random.nextInt(2) : 0;
            if (random.nextInt(eventCount) < 2) {
                time += random.nextBoolean() ? random.nextInt(500) : random.nextLong(3 * YEAR_MS);
            }
            long maxLatenessMs = 2 * windows[random.nextInt(windows.length)].findLargestSizeMs();
            events.add(new Event(
                    formatKey(random.nextDouble() < hotShare ? 0 : random.nextInt(idCount)),
                    formatKey(random.nextDouble() < hotShare ? 0 : random.nextInt(keyCount)),
                    time - (random.nextDouble() < lateShare ? 1 + random.nextLong(maxLatenessMs) : 0),
                    time,
                    random.nextInt(3),
                    random.nextInt(1000) * 10_000_000_000L + index,
                    random.nextInt(50) == 0));
        }
        return new Workload(job, events);
    }

    long chooseHistoryStart(Random random) {
        return random.nextInt(5) == 0 ? events.get(events.size() / 3).effectiveTime() : Watermarks.MIN;
    }

    Workload addRules(Random random) {
        List<JobSpec.Window> windows = job.windows().stream()
                .map(window -> RuleModel.addRules(window, random))
                .toList();
        return new Workload(job.replaceStages(job.name(), job.deduplicate(), windows), events);
    }

    /** Multiplies all durations, so that the events span many rounds of corrections. */
    Workload stretchTimes(int factor, Random random) {
        long originMs = events.get(0).effectiveTime();
        List<Event> stretched = events.stream()
                .map(event -> {
                    long time = originMs + (event.effectiveTime() - originMs) * factor + random.nextInt(factor);
                    long latenessMs = event.isLate()
                            ? (event.effectiveTime() - event.eventTime()) * factor - random.nextInt(factor)
                            : 0;
                    return new Event(
                            event.id(),
                            event.key(),
                            time - latenessMs,
                            time,
                            event.partition(),
                            event.offset(),
                            event.malformed());
                })
                .sorted(Comparator.comparingLong(Event::effectiveTime))
                .toList();
        JobSpec.Window[] windows = job.windows().stream()
                .map(window -> Jobs.createWindow(
                        window.stageId(),
                        window.emit(),
                        window.slideMs() * factor,
                        window.sizesMs().stream().map(sizeMs -> sizeMs * factor).toArray(Long[]::new)))
                .toArray(JobSpec.Window[]::new);
        long retentionMs = job.deduplicate() == null
                ? Jobs.NO_DEDUPLICATION
                : job.deduplicate().retentionMs() * factor;
        return new Workload(Jobs.createJob(job.maxParallelism(), retentionMs, windows), stretched);
    }

    private static JobSpec.Window generateWindow(Random random, int stageId, int maxSlidesPerWindow) {
        long slideMs = SLIDES_MS[random.nextInt(SLIDES_MS.length)];
        boolean everyWindow = random.nextInt(3) == 0;
        Long[] sizesMs = random.longs(1 + random.nextInt(4), 1, 1 + (everyWindow ? 8 : maxSlidesPerWindow))
                .distinct()
                .mapToObj(slideCount -> slideCount * slideMs)
                .toArray(Long[]::new);
        JobSpec.Emit emit = everyWindow ? JobSpec.Emit.EVERY_WINDOW : JobSpec.Emit.ON_EVENT;
        return Jobs.createWindow(stageId, emit, slideMs, sizesMs);
    }

    /** Covers every kind and many lengths of key encoding. Long keys differ only in their last bytes. */
    private static String formatKey(int index) {
        return switch (index % 8) {
            case 1 -> new UUID(0, index).toString();
            case 2 -> "k".repeat(index % 41) + "-" + index;
            case 3 -> Long.toString(Long.MIN_VALUE + index);
            case 4 -> index % 5 == 4 ? "x".repeat(248) + (10_000_000 + index) : "-" + index;
            default -> Integer.toString(index);
        };
    }
}
