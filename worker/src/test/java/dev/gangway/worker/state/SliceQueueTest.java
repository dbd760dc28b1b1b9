package dev.gangway.worker.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.worker.ManualLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SliceQueueTest {
    private static final long SLICE_NS = SliceQueue.QUANTUM_NS / 2;

    private final ManualLoop loop = new ManualLoop();
    private final SliceQueue queue = new SliceQueue(loop);
    private final List<String> steps = new ArrayList<>();

    @Test
    void otherTasksRunAfterEachQuantumAndKeyGroupsTakeTurns() {
        for (String name : List.of("a", "b", "c")) {
            addSlices(name, 2, SLICE_NS);
        }
        scheduleBarriers(3);

        loop.runFor(100 * SLICE_NS);

        assertThat(steps).containsExactly("a", "b", "barrier", "c", "a", "barrier", "b", "c", "barrier");
    }

    @Test
    void quantumEndsOnAClockThatDoesNotAdvance() {
        addSlices("a", 2, 0);
        scheduleBarriers(1);

        loop.runFor(1);

        assertThat(steps).containsExactly("a", "barrier", "a");
    }

    private void addSlices(String name, int sliceCount, long sliceNs) {
        queue.addSlice(() -> {
            steps.add(name);
            loop.nowNs += sliceNs;
            if (sliceCount > 1) {
                addSlices(name, sliceCount - 1, sliceNs);
            }
        });
    }

    private void scheduleBarriers(int barrierCount) {
        loop.scheduleTask(0, () -> {
            steps.add("barrier");
            if (barrierCount > 1) {
                scheduleBarriers(barrierCount - 1);
            }
        });
    }
}
