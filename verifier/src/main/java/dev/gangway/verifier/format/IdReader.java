package dev.gangway.verifier.format;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.List;

/** Reads the deduplication key of a decoder's last value. A composite one is the JSON array of its parts' texts. */
public final class IdReader {
    private final List<KeyHash> parts;
    private final KeyHash id;

    /** {@code fields} are key fields of {@code decoder}. */
    public IdReader(RecordDecoder decoder, List<String> fields) {
        parts = fields.stream().map(decoder::getKey).toList();
        id = parts.size() == 1 ? parts.get(0) : new KeyHash();
        if (parts.size() > 1) {
            parts.forEach(KeyHash::retainText);
        }
    }

    /** Returns the hash that {@link #readId} overwrites. */
    public KeyHash getId() {
        return id;
    }

    public void readId() {
        if (parts.size() > 1) {
            ArrayNode texts = JsonNodeFactory.instance.arrayNode();
            parts.forEach(part -> texts.add(part.getText()));
            id.setFromResult(
                    parts.stream().allMatch(part -> part.isPresent() && !part.isEmpty()) ? texts.toString() : null);
        }
    }
}
