package dev.gangway.coordinator.metadata;

/**
 * A job that was admitted and has not yet committed. It either starts at its full parallelism, or is withdrawn.
 *
 * @param request has a refusal once the job is being withdrawn; a retry sees it when the job has been deleted
 * @param setsInputSchema whether the input topic has its schema from this job
 */
public record Submission(long jobId, RequestRecord request, boolean setsInputSchema) {}
