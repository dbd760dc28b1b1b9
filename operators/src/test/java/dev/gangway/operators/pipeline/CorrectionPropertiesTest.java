package dev.gangway.operators.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdatedDuration.FormerValue;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** The corrections of each round equal those of a naive recount, for any memory budget, lag, slices and restarts. */
class CorrectionPropertiesTest {
    private static final int[] TIME_FACTORS = {1, 13, 50, 400};

    @Property(tries = 250, seed = "1", shrinking = ShrinkingMode.OFF)
    void countsMatchModel(@ForAll Random random) {
        verifyCorrections(generateWorkload(random, 1 + random.nextInt(150), 8), random);
    }

    @Property(tries = 250, seed = "2", shrinking = ShrinkingMode.OFF)
    void rulesMatchModel(@ForAll Random random) {
        verifyCorrections(generateWorkload(random, 1 + random.nextInt(150), 8).addRules(random), random);
    }

    /** The entries of a key then take several chunks of a replay. */
    @Property(tries = 4, seed = "3", shrinking = ShrinkingMode.OFF)
    void longHistoriesMatchModel(@ForAll Random random) {
        JobSpec.Window window = Jobs.createWindow(1, JobSpec.Emit.ON_EVENT, 1, 20L, 400L);
        List<Event> events = new ArrayList<>();
        for (int time = 0; time < 1_500; time++) {
            long latenessMs = random.nextInt(10) == 0 ? random.nextInt(1_200) : 0;
            events.add(new Event("id" + time, "key", time - latenessMs, time, 0, time, false));
        }
        verifyCorrections(new Workload(Jobs.createJob(1, 2_000, window), events).addRules(random), random);
    }

    /** The windows are long next to the lateness, so runs take their inner parts from the key group's totals. */
    @Property(tries = 120, seed = "4", shrinking = ShrinkingMode.OFF)
    void longWindowsMatchModel(@ForAll Random random) {
        boolean everyWindow = random.nextInt(4) == 0;
        long slideMs = everyWindow ? 2_000 : new long[] {1, 100, 2_000}[random.nextInt(3)];
        JobSpec.Window window = Jobs.createWindow(
                1, everyWindow ? JobSpec.Emit.EVERY_WINDOW : JobSpec.Emit.ON_EVENT, slideMs, 90_000L, 30_000L);
        List<Event> events = new ArrayList<>();
        for (int index = 0, time = 0; index < 200; index++, time += random.nextInt(2_000)) {
            long latenessMs = random.nextInt(3) == 0 ? random.nextInt(random.nextInt(40) == 0 ? 20_000 : 3_000) : 0;
            events.add(new Event("id" + index, "" + random.nextInt(3), time - latenessMs, time, 0, index, false));
        }
        Workload workload = new Workload(Jobs.createJob(1, 100_000, window), events);
        verifyCorrections(random.nextBoolean() ? workload : workload.addRules(random), random, 1 + random.nextInt(4));
    }

    private static Workload generateWorkload(Random random, int eventCount, int maxKeyCount) {
        return Workload.generateWorkload(random, eventCount, maxKeyCount, 40)
                .stretchTimes(TIME_FACTORS[random.nextInt(TIME_FACTORS.length)], random);
    }

    private static void verifyCorrections(Workload generated, Random random) {
        verifyCorrections(
                generated, random, 1 + random.nextInt(generated.events().size() / 4 + 1));
    }

    /** A barrier follows about every {@code barrierPeriod}th event. */
    private static void verifyCorrections(Workload generated, Random random, int barrierPeriod) {
        List<Event> events = generated.events();
        long maxLatenessMs =
                1 + random.nextLong(4 * generated.job().windows().get(0).findLargestSizeMs());
        // An upgraded job has corrected nothing before its upgrade.
        long upgradeTime =
                random.nextInt(4) == 0 ? events.get(events.size() / 2).effectiveTime() : Watermarks.MIN;
        JobSpec job = generated
                .job()
                .replaceCorrections(
                        new Corrections("corrections", true, maxLatenessMs, List.of(new FormerValue(0, upgradeTime))));
        Predicate<Event> isCorrectable =
                event -> event.eventTime() >= Math.max(upgradeTime, event.effectiveTime() - maxLatenessMs);

        long historyStart = generated.chooseHistoryStart(random);
        Pipeline pipeline = ContractPropertiesTest.verifyWorkload(new Workload(job, events), historyStart, random);
        List<Event> copies = new ContractModel(job, events).getCanonicalCopies();
        assertThat(pipeline.exceptionRows.listRows().stream()
                        .filter(row -> row.value().contains("not corrected")))
                .hasSize((int) copies.stream()
                        .filter(Event::isLate)
                        .filter(isCorrectable.negate())
                        .count());

        List<Long> barriers = events.stream()
                .filter(event -> random.nextInt(barrierPeriod) == 0)
                .map(event -> Watermarks.roundUpToStep(event.effectiveTime()))
                .distinct()
                .toList();
        for (WindowKeyGroups stage : pipeline.windowStages) {
            List<String> texts = new ArrayList<>();
            for (int keyGroup = 0; keyGroup < job.maxParallelism(); keyGroup++) {
                CorrectorDriver driver = new CorrectorDriver(
                        job,
                        stage.window,
                        historyStart,
                        keyGroup,
                        stage.changelog,
                        64L << random.nextInt(12),
                        1024L << random.nextInt(12),
                        random);
                driver.runWithFaults(barriers);
                CorrectorDriver undisturbed = new CorrectorDriver(
                        job, stage.window, historyStart, keyGroup, stage.changelog, 1 << 30, 0, random);
                undisturbed.finishInput();
                assertThat(driver.corrections).isEqualTo(undisturbed.corrections);
                driver.corrections.forEach(correction -> texts.add(formatCorrection(correction, stage.window)));
            }
            List<String> expected =
                    new CorrectionModel(stage.window, copies, isCorrectable, historyStart).listCorrections();
            assertThat(texts.stream().sorted().toList())
                    .isEqualTo(expected.stream().sorted().toList());
        }
    }

    private static String formatCorrection(CorrectorDriver.Correction correction, JobSpec.Window window) {
        String value = correction.value();
        boolean deleted = value.contains("\"deleted\":true");
        assertThat(value)
                .startsWith("{\"topic\":\"" + window.outputTopic() + "\",\"deleted\":" + deleted + ",\"key\":");
        return correction.timestamp() + " " + deleted + " " + correction.key() + " "
                + value.substring(value.indexOf("\"window_end\""));
    }
}
