package dev.gangway.verifier.recount;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The JSON object that a lookup of {@code key}, written as a record key, has returned. */
public record LookupAnswer(String topic, String key, String json) {
    /** Parses {@code OUTPUT:KEY}, a tab, and the answer. */
    public static LookupAnswer parseLine(String line) {
        int colonIndex = line.indexOf(':');
        int tabIndex = line.lastIndexOf('\t');
        if (colonIndex < 0 || tabIndex < colonIndex) {
            throw new IllegalArgumentException("each line of --lookups-file must be OUTPUT:KEY, a tab, and the answer");
        }
        return new LookupAnswer(
                line.substring(0, colonIndex), line.substring(colonIndex + 1, tabIndex), line.substring(tabIndex + 1));
    }

    public long readWindowEnd() {
        return LogRecord.parseJson(json.getBytes(UTF_8)).path("window_end").asLong();
    }
}
