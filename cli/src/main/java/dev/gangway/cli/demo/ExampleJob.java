package dev.gangway.cli.demo;

import dev.gangway.cli.cluster.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** The job in {@code examples/card-velocity.yaml}. */
public final class ExampleJob {
    public static final String NAME = "card-velocity";
    public static final String INPUT_TOPIC = "authorizations";

    private static final String JOB_FILE_NAME = NAME + ".yaml";
    private static final String SCHEMA_FILE_NAME = "authorization.avsc";

    private ExampleJob() {}

    /** Copies the job file, with another parallelism, and its schema into {@code directory}. */
    public static Path writeJobFile(Path directory, int parallelism) throws IOException {
        Path examples = Installation.getHomeDirectory().resolve("examples");
        Files.copy(
                examples.resolve(SCHEMA_FILE_NAME),
                directory.resolve(SCHEMA_FILE_NAME),
                StandardCopyOption.REPLACE_EXISTING);
        String text = Files.readString(examples.resolve(JOB_FILE_NAME))
                .replaceFirst("(?m)^parallelism:.*", "parallelism: " + parallelism);
        return Files.writeString(directory.resolve(JOB_FILE_NAME), text);
    }
}
