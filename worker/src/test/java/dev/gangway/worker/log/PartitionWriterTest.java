package dev.gangway.worker.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.output.RowCutter;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.OutputPosition;
import dev.gangway.runtime.Environment;
import dev.gangway.simulatedruntime.Simulator;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two writers race for one partition. They seal and split their ranges differently. They get count rows of a millisecond in
 * different orders, and seal the rows of events in different parts. Requests and answers are reordered, and some requests arrive twice.
 */
class PartitionWriterTest {
    private static final int END_TIME = 300;
    private static final int MAX_ACTION_COUNT = 100_000;
    private static final Pattern ROW = Pattern.compile("row-\\d{3}-\\d{2}");

    private final int[] rowCountsByTime = new int[END_TIME];
    private final List<String> storedRows = new ArrayList<>();
    private OutputPosition logPosition = OutputPosition.MIN;
    private RowCutter cutter = RowCutter.EVENTS;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 150);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void racingWritersStoreEachRowOnce(long seed) {
        Random random = new Random(seed);
        IntStream.range(0, END_TIME)
                .filter(time -> random.nextInt(12) == 0)
                .forEach(time -> rowCountsByTime[time] = random.nextInt(1, 30));
        if (seed % 3 == 0) {
            cutter = new RowCutter(0, true, 0);
        } else if (seed % 3 == 1) {
            storeLegacyRows(random);
        }
        List<Attempt> attempts =
                List.of(new Attempt(random, 200), new Attempt(random, random.nextBoolean() ? 500 : 1 << 20));
        // In half of the seeds, the first writer stops early.
        int stopTime = random.nextBoolean() ? END_TIME : random.nextInt(END_TIME);

        for (int count = 0; attempts.get(1).writer.getDurableTime() < END_TIME; count++) {
            assertThat(count).isLessThan(MAX_ACTION_COUNT);
            Attempt attempt = attempts.get(attempts.get(0).writer.getDurableTime() < stopTime ? random.nextInt(2) : 1);
            attempt.runAction();
            assertThat(storedRows.size())
                    .isGreaterThanOrEqualTo(
                            listRows(0, (int) attempt.writer.getDurableTime()).size());
        }

        assertThat(storedRows.stream().sorted().toList()).isEqualTo(listRows(0, END_TIME));
        assertThat(storedRows).map(row -> row.substring(0, "row-000".length())).isSorted();
        assertThat(attempts.get(1).appender.isWritable())
                .as("no byte is pending")
                .isTrue();
    }

    /** Releases before 0.6.0 have sorted the rows of a time in which they stopped. */
    private void storeLegacyRows(Random random) {
        int time = random.nextInt(END_TIME / 2);
        rowCountsByTime[time] = 40;
        logPosition = new OutputPosition(time, random.nextInt(1, 40));
        storedRows.addAll(listRows(0, time));
        storedRows.addAll(listRows(time, time + 1).subList(0, logPosition.rowCount()));
    }

    private List<String> listRows(int fromTime, int toTime) {
        return IntStream.range(fromTime, toTime)
                .boxed()
                .flatMap(time -> IntStream.range(0, rowCountsByTime[time])
                        .mapToObj(index -> "row-%03d-%02d".formatted(time, index)))
                .toList();
    }

    /** Returns the position that the log answers. */
    private OutputPosition appendRange(LogRequest.Range range, List<byte[]> batches) {
        if (range.continuesAt(logPosition)) {
            logPosition = range.end();
            batches.forEach(batch -> ROW.matcher(StandardCharsets.ISO_8859_1.decode(ByteBuffer.wrap(batch)))
                    .results()
                    .map(MatchResult::group)
                    .forEach(storedRows::add));
        }
        return logPosition;
    }

    private final class Attempt {
        final Random random;
        final OutputAppender appender;
        final PartitionWriter writer;
        final List<Runnable> messages = new ArrayList<>();
        int sealedTime;

        Attempt(Random random, int maxRangeBytes) {
            this.random = random;
            Environment environment = new Simulator(1).addHost("worker").start().createEnvironment();
            LogClient log = new LogClient(environment);
            TopicInfo topic = new TopicInfo(1, "rows", TopicKind.OUTPUT, 1, List.of(1), 1000, TopicInfo.UNLIMITED);
            log.updateTopology(new LogTopology("cluster", 1, List.of(), List.of(topic), List.of()));
            appender = new OutputAppender(
                    environment.loop(),
                    log,
                    1,
                    10,
                    50,
                    1,
                    maxRangeBytes,
                    MemoryAccount.createUnlimited(),
                    () -> {},
                    reason -> {});
            writer = appender.createWriter(topic.id(), 0, cutter, 0, Watermarks.MIN);
        }

        void runAction() {
            if (random.nextInt(8) == 0 && sealedTime < END_TIME) {
                writeRows(Math.min(END_TIME, sealedTime + Watermarks.STEP_MS * random.nextInt(1, 4)));
            } else {
                exchangeMessage();
            }
        }

        void exchangeMessage() {
            if (random.nextInt(7) < 3) {
                sendRange();
            } else if (!messages.isEmpty()) {
                messages.remove(random.nextInt(4) == 0 ? random.nextInt(messages.size()) : 0)
                        .run();
            }
        }

        void writeRows(int endTime) {
            RecordBatchWriter batches = new RecordBatchWriter();
            batches.start(writer, 0, sealedTime);
            for (; sealedTime < endTime; sealedTime++) {
                batches.setTimestampMs(sealedTime);
                List<String> rows = new ArrayList<>(listRows(sealedTime, sealedTime + 1));
                Collections.shuffle(rows, cutter.sortsRows() ? random : new Random(sealedTime));
                boolean hasParts = !cutter.sortsRows() && random.nextBoolean();
                if (hasParts) {
                    batches.finishBatch();
                    writer.sealRange(sealedTime);
                }
                for (String row : rows) {
                    // The writer may read a few bytes beyond a value.
                    batches.appendRow(
                            null, (row + " ".repeat(64)).getBytes(StandardCharsets.US_ASCII), 0, row.length());
                    if (hasParts && random.nextInt(6) == 0) {
                        batches.finishBatch();
                        writer.sealPart();
                        IntStream.range(0, random.nextInt(10)).forEach(unused -> exchangeMessage());
                    }
                }
            }
            batches.finishBatch();
            writer.sealRange(endTime);
        }

        void sendRange() {
            List<byte[]> batches = new ArrayList<>();
            LogRequest.Range range = writer.sendNextRange(batches);
            if (range != null) {
                messages.add(() -> {
                    boolean accepted = range.continuesAt(logPosition);
                    OutputPosition position = appendRange(range, batches);
                    messages.add(() -> writer.handleAnswer(range, position, accepted));
                });
                if (random.nextInt(10) == 0) {
                    messages.add(() -> appendRange(range, batches));
                }
            }
        }
    }
}
