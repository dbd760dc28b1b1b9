package dev.gangway.protocol.job;

import org.jspecify.annotations.Nullable;

/** Builds a {@link JobSpec.Source} by field name, from the defaults of a job file or from another source. */
public final class SourceBuilder {
    private String topic;
    private final JobSpec.Format format;
    private @Nullable String schema;
    private @Nullable String eventTimeField;
    private long maxOutOfOrdernessMs = JobSpec.Source.DEFAULT_MAX_OUT_OF_ORDERNESS_MS;
    private long maxClockSkewMs = JobSpec.Source.DEFAULT_MAX_CLOCK_SKEW_MS;
    private long producerTimeoutMs = JobSpec.Source.DEFAULT_PRODUCER_TIMEOUT_MS;
    private long failoverTimeoutMs = JobSpec.Source.DEFAULT_FAILOVER_TIMEOUT_MS;
    private JobSpec.Mode mode = JobSpec.Mode.LIVE;
    private long startFromMs = JobSpec.Source.EARLIEST;
    private long retryTimeoutMs = JobSpec.Source.DEFAULT_RETRY_TIMEOUT_MS;
    private long reconnectTimeoutMs = JobSpec.Source.DEFAULT_RECONNECT_TIMEOUT_MS;
    private Decoding decoding = Decoding.CURRENT;

    public SourceBuilder(String topic, JobSpec.Format format) {
        this.topic = topic;
        this.format = format;
    }

    public SourceBuilder(JobSpec.Source source) {
        this(source.topic(), source.format());
        schema = source.schema();
        eventTimeField = source.eventTimeField();
        maxOutOfOrdernessMs = source.maxOutOfOrdernessMs();
        maxClockSkewMs = source.maxClockSkewMs();
        producerTimeoutMs = source.producerTimeoutMs();
        failoverTimeoutMs = source.failoverTimeoutMs();
        mode = source.mode();
        startFromMs = source.startFromMs();
        retryTimeoutMs = source.retryTimeoutMs();
        reconnectTimeoutMs = source.reconnectTimeoutMs();
        decoding = source.decoding();
    }

    public SourceBuilder setTopic(String topic) {
        this.topic = topic;
        return this;
    }

    public SourceBuilder setSchema(@Nullable String schema) {
        this.schema = schema;
        return this;
    }

    public SourceBuilder setEventTimeField(@Nullable String eventTimeField) {
        this.eventTimeField = eventTimeField;
        return this;
    }

    public SourceBuilder setMaxOutOfOrdernessMs(long maxOutOfOrdernessMs) {
        this.maxOutOfOrdernessMs = maxOutOfOrdernessMs;
        return this;
    }

    public SourceBuilder setMaxClockSkewMs(long maxClockSkewMs) {
        this.maxClockSkewMs = maxClockSkewMs;
        return this;
    }

    public SourceBuilder setProducerTimeoutMs(long producerTimeoutMs) {
        this.producerTimeoutMs = producerTimeoutMs;
        return this;
    }

    public SourceBuilder setFailoverTimeoutMs(long failoverTimeoutMs) {
        this.failoverTimeoutMs = failoverTimeoutMs;
        return this;
    }

    public SourceBuilder setMode(JobSpec.Mode mode) {
        this.mode = mode;
        return this;
    }

    public SourceBuilder setStartFromMs(long startFromMs) {
        this.startFromMs = startFromMs;
        return this;
    }

    public SourceBuilder setDecoding(Decoding decoding) {
        this.decoding = decoding;
        return this;
    }

    public JobSpec.Source buildSource() {
        return new JobSpec.Source(
                topic,
                format,
                schema,
                eventTimeField,
                maxOutOfOrdernessMs,
                maxClockSkewMs,
                producerTimeoutMs,
                failoverTimeoutMs,
                mode,
                startFromMs,
                retryTimeoutMs,
                reconnectTimeoutMs,
                decoding);
    }
}
