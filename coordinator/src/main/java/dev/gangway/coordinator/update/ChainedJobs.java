package dev.gangway.coordinator.update;

import dev.gangway.coordinator.lifecycle.RowTimes;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.job.JobSpec;

/**
 * The rules for a job that reads another job's output. The reader's watermark is the writer's emitted one, so the topic
 * must never get a row below that. A bootstrap and a continued backfill write such rows. A refusal is an {@link AdminException}.
 */
public final class ChainedJobs {
    private ChainedJobs() {}

    static void requireReadable(Metadata metadata, Topic input) {
        if (input.info().hasCorrections()) {
            throw new AdminException(
                    AdminError.Kind.INVALID,
                    "source.topic: " + input.info().name()
                            + " has corrections, whose timestamps are not in order, so a job cannot read it");
        }
        Job writer = metadata.findJob(input.jobId());
        if (writer != null && metadata.isBootstrappingTopic(writer, input.info().id())) {
            throw new AdminException(
                    AdminError.Kind.CONFLICT,
                    "source.topic: job " + writer.spec().name() + " is still computing "
                            + input.info().name() + " from retained input");
        }
    }

    /** A reader adopts the end of its writer's backfill, which only the continuation's fence finds. */
    public static void requireKnownLiveStart(Metadata metadata, Topic input) {
        Job writer = metadata.findJob(input.jobId());
        if (writer != null
                && !writer.state().hasEnded()
                && writer.spec().source().decoding().updates().awaitsLiveStart()) {
            throw new AdminException(
                    AdminError.Kind.UNAVAILABLE,
                    "source.topic: job " + writer.spec().name() + " has not yet committed since it started again");
        }
    }

    /** The end offsets of a new backfill would leave out the rows that a successor has yet to write again. */
    public static void requireWrittenInput(Metadata metadata, Topic input, JobSpec reader) {
        Job writer = metadata.findJob(input.jobId());
        if (writer != null
                && reader.source().mode() == JobSpec.Mode.BACKFILL
                && !writer.state().hasEnded()
                && metadata.isBehindPredecessors(writer)) {
            throw new AdminException(
                    AdminError.Kind.CONFLICT,
                    "source.topic: job " + writer.spec().name() + " is still writing the rows of its predecessor to "
                            + input.info().name());
        }
    }

    /** No watermark exists for an event time that the rows' timestamps do not bound. A backfill needs none. */
    public static void requireBoundedEventTime(Metadata metadata, Topic input, JobSpec reader) {
        Job writer = metadata.findJob(input.jobId());
        if (writer != null
                && reader.source().mode() != JobSpec.Mode.BACKFILL
                && !RowTimes.followsTimestamps(writer, reader)) {
            String writerField = writer.spec().source().eventTimeField();
            throw new AdminException(
                    AdminError.Kind.INVALID,
                    "source.event_time: the rows of topic " + input.info().name() + " are not ordered by "
                            + reader.source().eventTimeField() + ", because their writer "
                            + writer.spec().name()
                            + (writerField == null ? " has no event_time" : " has event_time " + writerField)
                            + ". Give both jobs the same event_time, or give this one none, window_end for count rows,"
                            + " or mode: backfill");
        }
    }

    /** Precedes each change of the stage that writes {@code topicId}. */
    static void requireNoReader(Metadata metadata, int topicId) {
        for (Job job : metadata.getJobs()) {
            if (!job.state().hasEnded() && job.definition().inputTopicId() == topicId) {
                throw new AdminException(
                        AdminError.Kind.CONFLICT,
                        "the stage that writes " + job.spec().source().topic() + " cannot change while job "
                                + job.spec().name() + " reads that topic");
            }
        }
    }
}
