package dev.gangway.protocol.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminJson;
import dev.gangway.protocol.admin.WindowEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class WindowEntryTest {
    static Stream<Path> listExamples() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("../examples"))) {
            return files.filter(file -> file.toString().endsWith(".yaml")).sorted().toList().stream();
        }
    }

    /** The status has each former definition in this form, and {@code verify} reads it like a job file. */
    @ParameterizedTest
    @MethodSource("listExamples")
    void entriesParseToTheSameWindows(Path example, @TempDir Path directory) throws Exception {
        JobSpec job = JobFileParser.parseJobFile(example);
        Map<String, Object> file = Map.of(
                "name", "job",
                "parallelism", 1,
                "source", Map.of("topic", "input", "format", "json"),
                "deduplicate", Map.of("key", "id", "retention", "1s", "output", "unique"),
                "windows", job.windows().stream().map(WindowEntry::createEntry).toList());
        Path copy = Files.writeString(
                directory.resolve("job.yaml"), AdminJson.createMapper().writeValueAsString(file));

        assertThat(JobFileParser.parseJobFile(copy).windows()).isEqualTo(job.windows());
    }
}
