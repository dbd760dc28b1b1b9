package dev.gangway.systemtests;

import static dev.gangway.systemtests.support.TestJob.CARD_COUNTS;
import static dev.gangway.systemtests.support.TestJob.EXCEPTIONS;
import static dev.gangway.systemtests.support.TestJob.UNIQUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.systemtests.support.CountRow;
import dev.gangway.systemtests.support.Event;
import dev.gangway.systemtests.support.EventProducer;
import dev.gangway.systemtests.support.TestCluster;
import dev.gangway.systemtests.support.TestJob;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Data survives a stop and an upgrade. {@code system-tests/create-stored-data} describes the fixture's content. */
class StoredDataTest {

    private static final int UNKNOWN_VERSION = 99;

    @RegisterExtension
    static final TestCluster cluster =
            new TestCluster("--workers=1 --slots=8 --log-nodes=1 --coordinators=1 --epoch-interval-ms=50");

    @Test
    void runningJobContinuesAfterAStop() throws Exception {
        TestJob job = cluster.createJob("stopped", 2).submitJob();
        for (int eventCount : new int[] {1000, 2000}) {
            try (EventProducer producer = job.createProducer()) {
                producer.sendNewEvents(eventCount);
            }
            cluster.stopCluster();
            cluster.startCluster("");
            assertThat(job.verifyOutput().canonicalCount()).isEqualTo(eventCount);
        }
    }

    /** The job has been suspended since the fixture was created, with a window end in every millisecond since then. */
    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6, 7})
    void suspendedJobOfTheFixtureResumesWithItsState(int formatVersion) throws Exception {
        TestJob job = openFixture(formatVersion, "SUSPENDED");

        resumeAndAssertRows(job, 0);
    }

    /**
     * The successor's rows begin one retention before the job's commit. In version 3, event 2 is on time only because of
     * the stored sparse flags and the {@code PRODUCER_PAUSED} event.
     */
    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "3, 0"})
    void jobThatNeedsDeletedRulesKeepsItsRowsAndGetsASuccessor(int formatVersion, int expectedLateCount)
            throws Exception {
        TestJob job = openFixture(formatVersion, "CANCELED");
        assertThat(job.getStatus().path("reason").asText())
                .contains("the rules of releases 0.1.0 and 0.2.0", "stored.successor-1");
        assertThat(job.readTopic(UNIQUE)).hasSize(1);

        job.switchToSuccessor();
        job.waitForState("SUSPENDED", 0);

        resumeAndAssertRows(job, expectedLateCount);
    }

    private static TestJob openFixture(int formatVersion, String expectedState) throws Exception {
        cluster.stopCluster();
        cluster.replaceData("stored-data-v" + formatVersion + ".tar.gz");
        cluster.startCluster("");
        TestJob job = cluster.defineJob("stored");
        job.waitForState(expectedState, 0);
        assertThat(job.readCountRows(CARD_COUNTS))
                .map(CountRow::largeWindowCount)
                .containsExactly(1L);
        return job;
    }

    private static void resumeAndAssertRows(TestJob job, int expectedLateCount) throws Exception {
        job.resumeJob();
        long timeMs = Event.getUpcomingTimeMs();
        Event secondEvent = new Event(2, 7, timeMs);
        job.sendEvents(new Event(1, 7, timeMs), secondEvent, new Event(3, 7, timeMs));
        job.waitForCommit(timeMs);
        assertThat(job.readTopic(UNIQUE)).hasSize(3);
        assertThat(job.readCountRows(CARD_COUNTS))
                .map(CountRow::largeWindowCount)
                .containsExactly(1L, 2L, 3L);
        assertThat(cluster.runSuccessfully("job query", job.getName(), job.getTopic(CARD_COUNTS), 7))
                .endsWith("=3\n");
        assertThat(job.readJsonRows(EXCEPTIONS))
                .filteredOn(row -> row.path("event_id").asText().equals(secondEvent.formatId()))
                .hasSize(expectedLateCount);
    }

    /** Each file has a CRC-32C of all later bytes at {@code checksumIndex}, and its version at {@code versionIndex}. */
    @ParameterizedTest
    @CsvSource({"log-0, node.meta, 4, 8", "coordinator-0, generation, 0, 7"})
    void unknownFormatVersionIsRefusedBeforeAnyWrite(
            String nodeId, String fileName, int checksumIndex, int versionIndex) throws Exception {
        cluster.stopCluster();
        Path dataDirectory = cluster.getDirectory().resolve("data").resolve(nodeId);
        // On a slow disk a node stops before it has unlinked its deleted files, and any start completes that.
        try (Stream<Path> deletedPaths = Files.find(
                dataDirectory, 2, (path, attributes) -> path.getParent().endsWith(".trash"))) {
            for (Path path : deletedPaths.toList()) {
                TestCluster.deleteDirectory(path);
            }
        }
        Path file = dataDirectory.resolve(fileName);
        byte[] original = Files.readAllBytes(file);
        ByteBuffer changed = ByteBuffer.wrap(original.clone()).put(versionIndex, (byte) UNKNOWN_VERSION);
        CRC32C checksum = new CRC32C();
        checksum.update(changed.duplicate().position(checksumIndex + Integer.BYTES));
        Files.write(
                file, changed.putInt(checksumIndex, (int) checksum.getValue()).array());
        try {
            Map<Path, FileTime> modificationTimes = readModificationTimes(dataDirectory);
            assertThat(cluster.runCommand("cluster start-node", nodeId)
                            .requireExitCode(1)
                            .stderr())
                    .containsIgnoringCase("version=" + UNKNOWN_VERSION)
                    .doesNotContain("\tat ");
            assertThat(readModificationTimes(dataDirectory)).isEqualTo(modificationTimes);
        } finally {
            Files.write(file, original);
        }
        cluster.startCluster("");
    }

    private static Map<Path, FileTime> readModificationTimes(Path directory) throws IOException {
        Map<Path, FileTime> times = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.toList()) {
                times.put(path, Files.getLastModifiedTime(path));
            }
        }
        return times;
    }
}
