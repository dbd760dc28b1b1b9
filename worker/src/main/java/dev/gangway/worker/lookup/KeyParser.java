package dev.gangway.worker.lookup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.operators.format.bytes.Utf8;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.format.value.KeyText;
import dev.gangway.protocol.job.RowLayout;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Converts the text of a row's record key back to the {@link Key} that the job's decoder produces. */
final class KeyParser {
    private static final ObjectReader JSON =
            new ObjectMapper().reader().with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private final List<RowLayout.InputField> fields;

    KeyParser(List<RowLayout.InputField> fields) {
        this.fields = fields;
    }

    /** Throws a {@link MalformedDataException} whose message has no part of {@code text}. */
    void parseKey(byte[] text, Key key) {
        Utf8.validateText(text, 0, text.length);
        if (fields.size() == 1) {
            parsePart(fields.get(0), text, key);
            return;
        }
        JsonNode parts = readJson(text);
        if (parts == null
                || !parts.isArray()
                || parts.size() != fields.size()
                || !parts.valueStream().allMatch(part -> part.isTextual() || part.isIntegralNumber())) {
            throw new MalformedDataException("expected a JSON array with a string or an integer for each of "
                    + fields.stream().map(RowLayout.InputField::name).toList());
        }
        ByteWriter content = new ByteWriter(Key.MAX_ENCODED_BYTES);
        for (int index = 0; index < fields.size(); index++) {
            parsePart(fields.get(index), parts.get(index).asText().getBytes(UTF_8), key);
            key.writeEncoding(content);
        }
        key.setBytes(content.getArray(), 0, content.getLength());
    }

    private static @Nullable JsonNode readJson(byte[] text) {
        try {
            return JSON.readTree(text);
        } catch (IOException e) {
            return null;
        }
    }

    private static void parsePart(RowLayout.InputField field, byte[] text, Key key) {
        Schema schema = field.schema();
        Schema.Type type = schema == null ? Schema.Type.STRING : schema.getType();
        if (schema != null && (type == Schema.Type.BYTES || type == Schema.Type.FIXED)) {
            byte[] content = parseHexadecimal(field, text);
            if (type == Schema.Type.FIXED && content.length != schema.getFixedSize()) {
                throw new MalformedDataException(field.name() + " must have " + schema.getFixedSize() + " bytes");
            }
            key.setBytes(content, 0, content.length);
            return;
        }
        key.setString(text, 0, text.length);
        if ((type == Schema.Type.LONG || type == Schema.Type.INT) && !key.isInteger()) {
            throw new MalformedDataException(field.name() + " must be a decimal integer without leading zeros");
        } else if (type == Schema.Type.STRING && schema != null && "uuid".equals(schema.getProp("logicalType"))) {
            KeyText.parseAnyUuid(new String(text, UTF_8), key);
        }
    }

    private static byte[] parseHexadecimal(RowLayout.InputField field, byte[] text) {
        try {
            return HexFormat.of().parseHex(new String(text, UTF_8).replace("-", ""));
        } catch (IllegalArgumentException e) {
            throw new MalformedDataException(field.name() + " must be hexadecimal, or a UUID");
        }
    }
}
