package dev.gangway.localrun;

import static java.util.Objects.requireNonNull;

import dev.gangway.commandsupport.codec.JsonAvroEncoder;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.source.EventSink;
import dev.gangway.operators.source.ValueSource;
import dev.gangway.protocol.job.JobSpec;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Passes the rows of a file through the job's source, with the line as offset. Used by one thread at a time. */
final class LocalSource implements EventSink {
    private final EventSink downstream;
    private final ValueSource source;

    /** Null for a JSON job. */
    private final @Nullable JsonAvroEncoder avro;

    private SourceSummary summary = new SourceSummary();

    LocalSource(JobSpec job, long appendTimeMs, EventSink downstream) {
        this.downstream = downstream;
        source = new ValueSource(job, appendTimeMs, this);
        avro = job.source().format() == JobSpec.Format.JSON
                ? null
                : new JsonAvroEncoder(requireNonNull(job.source().schema()), listRequiredFields(job));
    }

    private static List<String> listRequiredFields(JobSpec job) {
        return Stream.concat(Stream.ofNullable(job.source().eventTimeField()), job.listIdFields().stream())
                .toList();
    }

    /** {@code text} is valid UTF-8, and should be one JSON object. */
    void acceptRow(long line, byte[] text, int start, int end) throws IOException {
        if (avro == null) {
            source.classifyValue(line, text, start, end - start);
            return;
        }
        ByteWriter value;
        try {
            value = avro.encodeValue(text, start, end);
        } catch (IllegalArgumentException error) {
            source.reportMalformed(line, String.valueOf(error.getMessage()));
            return;
        }
        source.classifyValue(line, value.getArray(), 0, value.getLength());
    }

    @Override
    public void onEvent(DecodedEvent event, long effectiveTime, boolean late, int partition, long offset) {
        summary.observeEvent(offset, effectiveTime);
        downstream.onEvent(event, effectiveTime, late, partition, offset);
    }

    /** Adding the line to the lowest watermark orders the rows by line, and lets barriers pass between them. */
    @Override
    public void onException(@Nullable Key id, long effectiveTime, int partition, long offset, ByteWriter row) {
        summary.observeException(offset, row);
        downstream.onException(id, effectiveTime + offset, partition, offset, row);
    }

    /** Of the rows since {@link #resetSummary}. */
    SourceSummary getSummary() {
        return summary;
    }

    void resetSummary() {
        summary = new SourceSummary();
    }
}
