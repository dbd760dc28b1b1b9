package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.admin.JobState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The part of the {@link Metadata} that remembers the latest administrative requests and the open submissions. */
public final class RequestRecords {
    private static final int MAX_REQUEST_COUNT = 1024;

    /** The stored form. {@code requests} is oldest first. */
    record Stored(List<RequestRecord> requests, List<Submission> submissions) {}

    private final Map<String, RequestRecord> requestsById = new LinkedHashMap<>();
    private final Map<Long, Submission> submissionsByJobId = new TreeMap<>();

    RequestRecords() {}

    void restoreFrom(Stored stored) {
        stored.requests().forEach(this::putRequest);
        stored.submissions().forEach(this::putSubmission);
    }

    Stored toStored() {
        return new Stored(List.copyOf(requestsById.values()), listSubmissions());
    }

    public @Nullable RequestRecord findRequest(String requestId) {
        return requestsById.get(requestId);
    }

    /** Of the last request that has changed {@code subject}; "0" if none is remembered. */
    public String findLastDigest(String subject) {
        return requestsById.values().stream()
                .filter(request -> subject.equals(request.subject()) && request.refusal() == null)
                .map(request -> String.valueOf(request.digest()))
                .reduce("0", (earlier, later) -> later);
    }

    public @Nullable Submission findSubmission(long jobId) {
        return submissionsByJobId.get(jobId);
    }

    /** In submission order. */
    public List<Submission> listSubmissions() {
        return List.copyOf(submissionsByJobId.values());
    }

    void putRequest(RequestRecord request) {
        requestsById.put(request.id(), request);
        if (requestsById.size() > MAX_REQUEST_COUNT) {
            requestsById.remove(requestsById.keySet().iterator().next());
        }
    }

    void putSubmission(Submission submission) {
        submissionsByJobId.put(submission.jobId(), submission);
    }

    /** The first commit ends a submission, and so does an operator's command that stops the job. */
    void handleJobChange(Job job) {
        Submission submission = submissionsByJobId.get(job.id());
        if (submission != null && submission.request().refusal() == null && job.state() != JobState.RECOVERING) {
            submissionsByJobId.remove(job.id());
        }
    }

    void handleJobDeletion(long jobId) {
        Submission submission = submissionsByJobId.remove(jobId);
        if (submission != null) {
            putRequest(submission.request());
        }
    }
}
