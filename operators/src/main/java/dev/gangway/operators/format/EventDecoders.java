package dev.gangway.operators.format;

import static java.util.Objects.requireNonNull;

import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.DecodingRules;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The decoders of a job's former and current schemas, under its former and current {@link DecodingRules}. */
public final class EventDecoders {
    private final Decoding.FormerSchema[] formerSchemas;
    private final long currentRulesFromMs;

    /** One for each former schema, and then one for the current schema. */
    private final EventDecoder[] decoders;

    private final EventDecoder[] formerRulesDecoders;

    /** {@code schemas} is null unless the job has a registry. */
    public EventDecoders(JobSpec job, @Nullable WriterSchemas schemas) {
        Decoding decoding = job.source().decoding();
        formerSchemas = decoding.formerSchemas().toArray(Decoding.FormerSchema[]::new);
        currentRulesFromMs = decoding.rules().currentFromMs();
        decoders = createDecoders(job.replaceDecoding(decoding.replaceRules(DecodingRules.CURRENT)), schemas);
        formerRulesDecoders = currentRulesFromMs == Watermarks.MIN
                ? decoders
                : createDecoders(job.replaceDecoding(decoding.replaceRules(DecodingRules.FORMER)), schemas);
    }

    private static EventDecoder[] createDecoders(JobSpec job, @Nullable WriterSchemas schemas) {
        EventDecoder currentDecoder = schemas == null
                ? EventDecoder.createDecoder(job)
                : new PrefixedEventDecoder(job, requireNonNull(job.source().schema()), schemas);
        Stream<EventDecoder> formerDecoders = job.source().decoding().formerSchemas().stream()
                .map(former -> {
                    EventDecoder decoder = schemas == null
                            ? new AvroEventDecoder(job, former.schema())
                            : new PrefixedEventDecoder(job, former.schema(), schemas);
                    return former.lacksField(job)
                                    && !job.source().decoding().rules().awaitsUpgrade()
                            ? new AddedFieldsDecoder(decoder, currentDecoder)
                            : decoder;
                });
        return Stream.concat(formerDecoders, Stream.of(currentDecoder)).toArray(EventDecoder[]::new);
    }

    /** {@code watermark} is that of the record's partition at the record. */
    public EventDecoder selectDecoder(long watermark, long appendTimeMs) {
        int index = 0;
        while (index < formerSchemas.length
                && watermark >= formerSchemas[index].untilWatermark()
                && appendTimeMs >= formerSchemas[index].untilAppendMs()) {
            index++;
        }
        return (appendTimeMs < currentRulesFromMs ? formerRulesDecoders : decoders)[index];
    }
}
