package dev.gangway.log.clock;

import dev.gangway.log.replication.ClockReport;
import dev.gangway.log.storage.Envelope;
import dev.gangway.runtime.Disk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The periods that the log's clock has jumped over, which retention does not count. Nodes exchange them with their
 * clocks, so each knows a step before it follows it, and store them in the file {@code clock-steps}.
 */
final class AdoptedSteps {
    private static final Logger LOGGER = LoggerFactory.getLogger(AdoptedSteps.class);
    private static final String PATH = "clock-steps";
    private static final int MAX_STEP_COUNT = 64;

    /** A clock that runs this far inside a period has not jumped over it: most nodes did not adopt the step. */
    private static final long UNUSED_STEP_MARGIN_MS = 30_000;

    private final Disk disk;

    /** Disjoint, newest first. */
    private List<ClockReport.Step> steps = List.of();

    AdoptedSteps(Disk disk) {
        this.disk = disk;
    }

    /** Blocks: for startup only. The other nodes supply the steps of a damaged file. */
    void loadSteps() throws IOException {
        if (!disk.listDirectory("").contains(PATH)) {
            return;
        }
        ByteBuf data = disk.readBlocking(PATH, 0, Envelope.HEADER_BYTES + MAX_STEP_COUNT * 2 * Long.BYTES);
        List<ClockReport.Step> stored = new ArrayList<>();
        if (Envelope.isIntact(data, 0)) {
            for (data.writerIndex(data.getInt(0)).skipBytes(Envelope.HEADER_BYTES); data.isReadable(); ) {
                stored.add(new ClockReport.Step(data.readLong(), data.readLong()));
            }
        }
        data.release();
        steps = stored;
    }

    List<ClockReport.Step> getSteps() {
        return steps;
    }

    void addSteps(List<ClockReport.Step> newSteps, long nowMs) {
        if (steps.isEmpty() && newSteps.isEmpty()) {
            return;
        }
        List<ClockReport.Step> merged = new ArrayList<>();
        Stream.concat(steps.stream(), newSteps.stream())
                .filter(step ->
                        nowMs < step.fromMs() + UNUSED_STEP_MARGIN_MS || nowMs > step.toMs() - UNUSED_STEP_MARGIN_MS)
                .sorted(Comparator.comparingLong(ClockReport.Step::toMs).reversed())
                .forEach(step -> {
                    ClockReport.Step later = merged.isEmpty() ? null : merged.get(merged.size() - 1);
                    if (later != null && step.toMs() >= later.fromMs()) {
                        merged.set(
                                merged.size() - 1,
                                new ClockReport.Step(Math.min(step.fromMs(), later.fromMs()), later.toMs()));
                    } else if (merged.size() < MAX_STEP_COUNT) {
                        merged.add(step);
                    }
                });
        if (!merged.equals(steps)) {
            steps = merged;
            storeSteps();
        }
    }

    /** The time that lies {@code durationMs} before {@code nowMs}, not counting the steps. */
    long subtractElapsedMs(long nowMs, long durationMs) {
        long timeMs = nowMs - durationMs;
        for (ClockReport.Step step : steps) {
            if (timeMs < step.toMs()) {
                timeMs -= Math.max(0, Math.min(step.toMs(), nowMs) - step.fromMs());
            }
        }
        return timeMs;
    }

    private void storeSteps() {
        ByteBuf data = Unpooled.buffer().writeZero(Envelope.HEADER_BYTES);
        steps.forEach(step -> data.writeLong(step.fromMs()).writeLong(step.toMs()));
        Envelope.sealBuffer(data);
        disk.replaceFile(PATH, data, error -> {
            if (error != null) {
                LOGGER.error("Cannot write {}: {}", PATH, error.toString());
            }
        });
    }
}
