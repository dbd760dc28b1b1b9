package dev.gangway.verifier.kafka;

import dev.gangway.verifier.recount.Recount;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Asks the cluster for a job's {@code committed_watermark}. The topics cannot tell an idle partition from a delayed one. */
public final class CommittedWatermarks implements AutoCloseable {
    private static final int TIMEOUT_MS = 2000;

    private final Admin admin;
    private final String jobName;

    public CommittedWatermarks(ClientOptions client, String jobName) {
        this.jobName = jobName;
        admin = Admin.create(client.createProperties(Map.of()));
    }

    /** Returns {@link Recount#START_MS} without an answer, and nothing for an ended job or a release before 0.6.0. */
    public OptionalLong fetchWatermarkMs() {
        try {
            String text = JobSchemas.fetchConfig(admin, "watermark:" + jobName, TIMEOUT_MS)
                    .get("committed_watermark")
                    .value();
            return OptionalLong.of(Math.max(Long.parseLong(text), Recount.START_MS));
        } catch (CompletionException e) {
            return e.getCause() instanceof InvalidTopicException
                            || e.getCause() instanceof UnknownTopicOrPartitionException
                    ? OptionalLong.empty()
                    : OptionalLong.of(Recount.START_MS);
        }
    }

    @Override
    public void close() {
        admin.close();
    }
}
