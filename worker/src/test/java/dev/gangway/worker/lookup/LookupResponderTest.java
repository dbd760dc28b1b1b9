package dev.gangway.worker.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import dev.gangway.simulatedruntime.Simulator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LookupResponderTest {
    private static final int FRAME_COUNT = 300;
    private static final int QUERY_COUNT = 100;

    /** A loop whose clock also advances during a task. */
    private static final class ManualLoop implements EventLoop {
        private record Task(long timeNs, Runnable action) {}

        private final PriorityQueue<Task> tasks =
                new PriorityQueue<>((left, right) -> Long.compare(left.timeNs, right.timeNs));
        private long nowNs;

        void runNextTask() {
            Task task = tasks.remove();
            nowNs = Math.max(nowNs, task.timeNs);
            task.action.run();
        }

        @Override
        public long getNanoTime() {
            return nowNs;
        }

        @Override
        public long getCurrentTimeMs() {
            return nowNs / 1_000_000;
        }

        @Override
        public void executeTask(Runnable task) {
            scheduleTask(0, task);
        }

        @Override
        public Timer scheduleTask(long delayNs, Runnable action) {
            Task task = new Task(nowNs + delayNs, action);
            tasks.add(task);
            return () -> tasks.remove(task);
        }

        @Override
        public RandomGenerator getRandom() {
            return new Random(1);
        }
    }

    private static final class ReplyCounter implements Connection {
        private int frameCount;

        @Override
        public void sendFrame(ByteBuf frame) {
            frameCount++;
            frame.release();
        }

        @Override
        public long getPendingBytes() {
            return 0;
        }

        @Override
        public void setReadEnabled(boolean enabled) {}

        @Override
        public void close() {}
    }

    @ParameterizedTest
    @ValueSource(longs = {1_000, 3_000, 30_000})
    void queriesOfAnyCostGetAQuarterOfTheLoop(long queryCostNs) {
        ManualLoop loop = new ManualLoop();
        Environment environment = new Simulator(1).addHost("worker").start().createEnvironment();
        LookupResponder responder = new LookupResponder(
                new Environment(loop, environment.network()),
                (jobId, keyGroupId) -> {
                    loop.nowNs += queryCostNs;
                    return null;
                },
                () -> {});
        ReplyCounter replies = new ReplyCounter();
        Connection.Listener listener = responder.acceptConnection(replies);
        for (int frameIndex = 0; frameIndex < FRAME_COUNT; frameIndex++) {
            ByteBuf frame = Unpooled.buffer().writeByte(LookupFrames.PROTOCOL_ID);
            for (int index = 0; index < QUERY_COUNT; index++) {
                new LookupFrames.Query(index, 1, 1, 0, 0, 1, new byte[1]).writeQuery(frame);
            }
            listener.onFrame(frame);
        }
        while (replies.frameCount < FRAME_COUNT) {
            loop.runNextTask();
        }

        assertThat((double) FRAME_COUNT * QUERY_COUNT * queryCostNs / loop.nowNs)
                .isBetween(0.2, 0.26);
    }
}
