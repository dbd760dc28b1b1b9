package dev.gangway.coordinator.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.RequestRecord;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.protocol.admin.AdminEndpoint;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminJson;
import dev.gangway.protocol.admin.AdminRequest;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.UUID;

/** Distinguishes the retry of a request from another command with the same request id. */
final class RequestDigests {
    private static final int MAX_REQUEST_ID_LENGTH = 64;
    private static final ObjectMapper MAPPER =
            AdminJson.createMapper().enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS);

    private RequestDigests() {}

    static RequestRecord createRecord(AdminEndpoint command, AdminRequest request) {
        String requestId = request.requestId();
        if (requestId == null || requestId.isEmpty() || requestId.length() > MAX_REQUEST_ID_LENGTH) {
            throw new AdminException(
                    Kind.INVALID, "request_id must have 1 to " + MAX_REQUEST_ID_LENGTH + " characters");
        }
        try {
            byte[] content = MAPPER.writeValueAsBytes(List.of(command, request));
            return new RequestRecord(
                    requestId, UUID.nameUUIDFromBytes(content).toString(), AdminRequest.findSubject(request), null);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** From the last command for {@code subject}, and from its id, since not only commands create topics and jobs. */
    static String computeVersion(Metadata metadata, String subject) {
        if (!subject.matches("(?s)(topics|jobs|nodes)/.*|cluster")) {
            throw new AdminException(Kind.NOT_FOUND, "a subject is topics/NAME, jobs/NAME, nodes/ID or cluster");
        }
        String name = subject.substring(subject.indexOf('/') + 1);
        Topic topic = subject.startsWith("topics/") ? metadata.findTopic(name) : null;
        Job job = subject.startsWith("jobs/") ? metadata.findJob(name) : null;
        long id = topic != null ? topic.info().id() : job != null ? job.id() : 0;
        return id + "." + metadata.getRequests().findLastDigest(subject);
    }

    /** Returns whether {@code request} has been decided. Throws {@code CONFLICT} if another command has its id. */
    static boolean checkRetry(Metadata metadata, RequestRecord request) {
        RequestRecord recorded = metadata.getRequests().findRequest(request.id());
        if (recorded != null && recorded.digest() != null && !recorded.digest().equals(request.digest())) {
            throw new AdminException(
                    Kind.CONFLICT,
                    "request_id=" + request.id() + " was used for another command or other arguments; this command was"
                            + " not carried out, and needs a new request_id");
        }
        return recorded != null;
    }
}
