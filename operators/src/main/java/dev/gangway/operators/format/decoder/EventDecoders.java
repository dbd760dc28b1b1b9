package dev.gangway.operators.format.decoder;

import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.EventField;
import dev.gangway.protocol.avro.AvroProjections;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.DecodingRules;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.Schema;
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
        String currentText = job.source().schema();
        if (currentText == null) {
            return new EventDecoder[] {EventDecoder.createDecoder(job)};
        }
        List<String> texts = Stream.concat(
                        job.source().decoding().formerSchemas().stream().map(Decoding.FormerSchema::schema),
                        Stream.of(currentText))
                .toList();
        List<Schema> parsed = texts.stream().map(AvroSchemas::parseSchema).toList();
        return IntStream.range(0, texts.size())
                .mapToObj(index ->
                        createVersionDecoder(job, texts.get(index), parsed.subList(index, parsed.size()), schemas))
                .toArray(EventDecoder[]::new);
    }

    /**
     * Reads each field with the first of {@code versions} that has it, so no later update changes its value in a replay.
     *
     * @param versions the schema {@code schemaText}, and the job's later ones
     */
    private static EventDecoder createVersionDecoder(
            JobSpec job, String schemaText, List<Schema> versions, @Nullable WriterSchemas schemas) {
        DecodedEvent event = new DecodedEvent(job);
        List<EventField> fields = EventField.bindFields(job, event);
        EventDecoder decoder =
                CompositeIdDecoder.wrapDecoder(job, event, createAvroDecoder(job, schemaText, event, fields, schemas));
        if (job.source().decoding().rules().awaitsUpgrade()) {
            return decoder;
        }
        List<AddedFieldsDecoder.AddedField> addedFields = new ArrayList<>();
        for (EventField field : fields) {
            if (AvroSchemas.findFieldType(versions.get(0), field.name()) == null) {
                versions.stream()
                        .filter(version -> AvroSchemas.findFieldType(version, field.name()) != null)
                        .findFirst()
                        .map(version ->
                                schemas == null ? version : AvroProjections.projectSchema(version, field.name()))
                        .map(version -> createAvroDecoder(job, version.toString(), event, List.of(field), schemas))
                        .ifPresent(added -> addedFields.add(new AddedFieldsDecoder.AddedField(field, added)));
            }
        }
        return addedFields.isEmpty() ? decoder : new AddedFieldsDecoder(decoder, addedFields);
    }

    private static EventDecoder createAvroDecoder(
            JobSpec job,
            String schemaText,
            DecodedEvent event,
            List<EventField> fields,
            @Nullable WriterSchemas schemas) {
        return schemas == null
                ? new AvroEventDecoder(schemaText, event, fields, true)
                : new PrefixedEventDecoder(job, schemaText, event, fields, schemas);
    }

    /** {@code watermark} is that of the record's partition at the record. */
    public EventDecoder selectDecoder(long watermark, long appendTimeMs) {
        return getDecoder(findSchemaIndex(watermark, appendTimeMs), appendTimeMs < currentRulesFromMs);
    }

    public EventDecoder getDecoder(int schemaIndex, boolean usesFormerRules) {
        return (usesFormerRules ? formerRulesDecoders : decoders)[schemaIndex];
    }

    /** The job's oldest schema has the index 0. */
    public int findSchemaIndex(long watermark, long appendTimeMs) {
        int index = 0;
        while (index < formerSchemas.length
                && watermark >= formerSchemas[index].untilWatermark()
                && appendTimeMs >= formerSchemas[index].untilAppendMs()) {
            index++;
        }
        return index;
    }
}
