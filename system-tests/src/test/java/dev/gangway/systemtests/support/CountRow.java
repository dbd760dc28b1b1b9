package dev.gangway.systemtests.support;

import dev.gangway.verifier.recount.LogRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;

/** A row of a window stage with two sizes. */
public record CountRow(long key, long windowEnd, long smallWindowCount, long largeWindowCount) {
    public static CountRow decodeAvro(LogRecord record) {
        try {
            Decoder decoder = DecoderFactory.get().binaryDecoder(record.value(), null);
            return new CountRow(decoder.readLong(), decoder.readLong(), decoder.readLong(), decoder.readLong());
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
