package dev.gangway.operators.format;

import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.JobSpec;
import java.util.List;

/** The decoders of a job's current and former schemas. */
public final class EventDecoders {
    private final EventDecoder currentDecoder;
    private final EventDecoder[] formerDecoders;
    private final long[] untilWatermarks;

    public EventDecoders(JobSpec job) {
        List<Decoding.FormerSchema> formerSchemas = job.source().decoding().formerSchemas();
        currentDecoder = EventDecoder.createDecoder(job);
        formerDecoders = formerSchemas.stream()
                .map(former -> new AvroEventDecoder(job, former.schema()))
                .toArray(EventDecoder[]::new);
        untilWatermarks = formerSchemas.stream()
                .mapToLong(Decoding.FormerSchema::untilWatermark)
                .toArray();
    }

    /** {@code watermark} is that of the record's partition at the record. */
    public EventDecoder selectDecoder(long watermark) {
        for (int index = 0; index < untilWatermarks.length; index++) {
            if (watermark < untilWatermarks[index]) {
                return formerDecoders[index];
            }
        }
        return currentDecoder;
    }
}
