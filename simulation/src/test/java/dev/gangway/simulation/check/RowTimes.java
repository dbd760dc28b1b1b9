package dev.gangway.simulation.check;

import static dev.gangway.simulation.Invariants.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gangway.verifier.format.Decoders;
import dev.gangway.verifier.format.RecordDecoder;
import dev.gangway.verifier.recount.LogRecord;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Reads the fields of output rows that the checks need. */
final class RowTimes {
    private static final ObjectMapper JSON = new ObjectMapper();

    private RowTimes() {}

    static JsonNode parseException(LogRecord row) {
        try {
            return JSON.readTree(row.value());
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** Returns the event time or the {@code window_end}. {@code decoder} is the time decoder of the row's topic. */
    static long readTime(RecordDecoder decoder, LogRecord row) {
        require(decoder.decodeValue(row.value()), "topic=%s has an undecodable row", row.topic());
        return decoder.getNumber(Decoders.TIME_INDEX);
    }
}
