package dev.gangway.worker.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.ChangelogBatches;
import dev.gangway.operators.state.ChangelogReader;
import dev.gangway.operators.state.ChangelogWriter;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.AcceptedParts;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.OutputPosition;
import dev.gangway.protocol.wire.VersionRange;
import dev.gangway.worker.state.StoredChangelog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two attempts race for one changelog partition. They order the entries of a millisecond differently, and split steps
 * into different parts. Requests and answers are reordered, and some requests arrive twice. A new leader forgets the accepted parts.
 * An attempt sends parts in advance, or waits for each answer as before cluster version 8.
 */
class ChangelogPartsTest {
    private static final int END_TIME = 100;
    private static final int MAX_ENTRY_COUNT = 200;

    private final int[] entryCountsByTime = new int[END_TIME];
    private final StoredChangelog changelog = new StoredChangelog();
    private OutputPosition logPosition = OutputPosition.MIN;
    private AcceptedParts parts = new AcceptedParts();

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 100);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void readersGetEachEntryOnce(long seed) {
        Random random = new Random(seed);
        for (int time = 0; time < END_TIME; time++) {
            entryCountsByTime[time] = random.nextInt(10) == 0 ? random.nextInt(MAX_ENTRY_COUNT) : 0;
        }
        Attempt first = new Attempt(random, 400);
        Attempt second = new Attempt(random, random.nextBoolean() ? 600 : 1 << 20);
        int firstActionCount = random.nextInt(300);
        for (int count = 0; second.writer.getDurableTime() < END_TIME; count++) {
            assertThat(count).isLessThan(10_000);
            Attempt attempt = count < firstActionCount && random.nextInt(3) > 0 ? first : second;
            long previousTime = attempt.writer.getDurableTime();
            attempt.runAction();
            parts = random.nextInt(100) == 0 ? new AcceptedParts() : parts;
            if (attempt.writer.getDurableTime() > previousTime) {
                assertEntries(attempt.writer.getDurableTime(), random);
            }
        }
        assertEntries(random.nextInt(END_TIME), random);
    }

    private void assertEntries(long endTime, Random random) {
        List<Long> values = new ArrayList<>();
        ChangelogReader entry = new ChangelogReader();
        long minTime = 0;
        for (byte[] batch : changelog.readBatches(endTime, random)) {
            entry.wrapBatch(batch, 0, batch.length, minTime);
            while (entry.readNextEntry()) {
                values.add(entry.getValue());
                minTime = entry.getTime() + 1;
            }
        }
        Collections.sort(values);
        assertThat(values).isEqualTo(listValues(0, endTime));
    }

    private List<Long> listValues(long startTime, long endTime) {
        return LongStream.range(startTime * MAX_ENTRY_COUNT, endTime * MAX_ENTRY_COUNT)
                .filter(value -> value % MAX_ENTRY_COUNT < entryCountsByTime[(int) value / MAX_ENTRY_COUNT])
                .boxed()
                .toList();
    }

    private boolean appendRange(
            Attempt sender, LogRequest.Range range, List<LogRequest.PartLink> links, List<byte[]> batches) {
        boolean accepted = range.continuesAt(logPosition) && parts.tryAcceptRange(sender, range, 0, links);
        if (accepted) {
            logPosition = range.end();
            batches.forEach(changelog::appendBatch);
        }
        return accepted;
    }

    private final class Attempt {
        final Random random;
        final PartitionWriter writer;
        final List<Runnable> messages = new ArrayList<>();
        final boolean linksParts;
        int sealedTime;

        Attempt(Random random, int maxRangeBytes) {
            this.random = random;
            linksParts = random.nextInt(4) > 0;
            writer = BatchLimitTest.createAppender(
                            TopicKind.CHANGELOG,
                            maxRangeBytes,
                            MemoryAccount.createUnlimited(),
                            linksParts ? VersionRange.VERSION_8 : 0)
                    .createWriter(BatchLimitTest.TOPIC_ID, 0, ChangelogBatches::cutRange, 0, Watermarks.MIN);
        }

        void runAction() {
            int choice = random.nextInt(8);
            if (choice == 0 && sealedTime < END_TIME) {
                writeEntries(Math.min(END_TIME, sealedTime + Watermarks.STEP_MS * random.nextInt(1, 4)));
            } else if (choice < 4) {
                sendRange();
            } else if (!messages.isEmpty()) {
                messages.remove(random.nextBoolean() ? 0 : random.nextInt(messages.size()))
                        .run();
            }
        }

        /** Like the passes within a step, it ends batches anywhere. */
        void writeEntries(int endTime) {
            ChangelogWriter entries = new ChangelogWriter();
            entries.start(writer, 0);
            Key key = new Key();
            key.setBytes(new byte[8], 0, 8);
            for (; sealedTime < endTime; sealedTime++) {
                List<Long> values = new ArrayList<>(listValues(sealedTime, sealedTime + 1));
                Collections.shuffle(values, random);
                for (long value : values) {
                    entries.appendEntry(sealedTime, value, key.getBytes(), 0, key.getLength());
                    if (random.nextInt(300) == 0) {
                        entries.finishBatch();
                    }
                }
            }
            entries.finishBatch();
            writer.sealRange(endTime);
        }

        void sendRange() {
            List<byte[]> batches = new ArrayList<>();
            LogRequest.Range range = writer.sendNextRange(batches);
            if (range != null) {
                List<LogRequest.PartLink> links = linksParts ? List.of(writer.linkPart(0)) : List.of();
                messages.add(() -> {
                    boolean accepted = appendRange(this, range, links, batches);
                    OutputPosition position = accepted ? range.end() : logPosition;
                    messages.add(() -> writer.handleAnswer(range, position, accepted));
                });
                if (random.nextInt(10) == 0) {
                    messages.add(() -> appendRange(this, range, links, batches));
                }
            }
        }
    }
}
