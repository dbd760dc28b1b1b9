package dev.gangway.protocol.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gangway.protocol.job.JobFileParser;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** During an upgrade, clients and coordinators of two releases meet. A coordinator refuses a request with an unknown field. */
class AdminJsonTest {
    private static final Path RELEASED_REQUEST = Path.of("src/test/resources/update-request-0.6.0.json");

    private final ObjectMapper mapper = AdminJson.createMapper();

    @Test
    void jobFileGivesTheRequestOfThePreviousRelease() throws Exception {
        var request = new AdminRequest.UpdateJob(
                "id",
                JobFileParser.parseJobFile(Path.of("src/test/resources/request-job.yaml")),
                List.of("parallelism"));

        assertThat(mapper.writeValueAsString(request))
                .isEqualTo(Files.readString(RELEASED_REQUEST).strip());
    }

    @Test
    void requestOfThePreviousReleaseIsReadWhole() throws Exception {
        AdminRequest.UpdateJob request = mapper.enable(
                        DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                        DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                .readValue(RELEASED_REQUEST.toFile(), AdminRequest.UpdateJob.class);

        assertThat(mapper.writeValueAsString(request))
                .isEqualTo(Files.readString(RELEASED_REQUEST).strip());
    }
}
