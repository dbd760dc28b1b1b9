package dev.gangway.operators.format;

import static java.util.Objects.requireNonNull;

import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.JobSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The decoders of a job's current and former schemas. */
public final class EventDecoders {
    private final EventDecoder currentDecoder;
    private final EventDecoder[] formerDecoders;
    private final long[] untilWatermarks;

    /** {@code schemas} is null unless the job has a registry. */
    public EventDecoders(JobSpec job, @Nullable WriterSchemas schemas) {
        List<Decoding.FormerSchema> formerSchemas = job.source().decoding().formerSchemas();
        currentDecoder = schemas == null
                ? EventDecoder.createDecoder(job)
                : new PrefixedEventDecoder(job, requireNonNull(job.source().schema()), schemas);
        formerDecoders = formerSchemas.stream()
                .map(former -> schemas == null
                        ? new AvroEventDecoder(job, former.schema())
                        : new PrefixedEventDecoder(job, former.schema(), schemas))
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
