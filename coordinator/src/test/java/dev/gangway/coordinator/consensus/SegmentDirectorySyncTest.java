package dev.gangway.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentDirectorySyncTest {
    @Test
    void syncsOnceAfterEachReplacementOfTheOpenSegment(@TempDir Path directory) throws IOException {
        Path first = Files.createFile(directory.resolve("log_inprogress_1"));
        try (SegmentDirectorySync sync = new SegmentDirectorySync(directory)) {
            assertThat(sync.syncIfReplaced()).isTrue();
            Files.writeString(first, "entry");
            assertThat(sync.syncIfReplaced()).isFalse();

            Files.move(first, directory.resolve("log_1-4"));
            Path second = Files.createFile(directory.resolve("log_inprogress_5"));
            assertThat(sync.syncIfReplaced()).isTrue();
            assertThat(sync.syncIfReplaced()).isFalse();

            // A truncation at the open segment's first index creates the same path again.
            Files.delete(second);
            Files.createFile(second);
            assertThat(sync.syncIfReplaced()).isTrue();
            assertThat(sync.syncIfReplaced()).isFalse();
        }
    }
}
