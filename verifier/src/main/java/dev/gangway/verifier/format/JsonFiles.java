package dev.gangway.verifier.format;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Reports as JSON files with snake_case field names. */
public final class JsonFiles {
    private static final ObjectMapper MAPPER =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    private JsonFiles() {}

    /** The file appears complete or not at all, so another process can wait for its existence. */
    public static void writeAtomically(Path file, Object report) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        MAPPER.writeValue(temporaryFile.toFile(), report);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }

    public static <T> T readReport(Path file, Class<T> type) throws IOException {
        return MAPPER.readValue(file.toFile(), type);
    }

    public static String formatReport(Object report) throws IOException {
        return MAPPER.writeValueAsString(report);
    }
}
