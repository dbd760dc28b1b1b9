package dev.gangway.worker.lookup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.gangway.operators.format.avro.AvroKeyReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.operators.format.bytes.Utf8;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.format.value.KeyText;
import dev.gangway.protocol.job.RowLayout;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Converts the text of a row's record key back to the {@link Key} that the job's decoder produces. */
final class KeyParser {
    private static final ObjectReader JSON =
            new ObjectMapper().reader().with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private static final Schema STRING_TYPE = Schema.create(Schema.Type.STRING);

    private final List<RowLayout.InputField> fields;
    private final List<AvroKeyReader> readers;

    KeyParser(List<RowLayout.InputField> fields) {
        this.fields = fields;
        readers = fields.stream()
                .map(field -> new AvroKeyReader(getSchema(field)))
                .toList();
    }

    /** Throws a {@link MalformedDataException} whose message has no part of {@code text}. */
    void parseKey(byte[] text, Key key) {
        Utf8.validateText(text, 0, text.length);
        if (fields.size() == 1) {
            parsePart(0, text, key);
            return;
        }
        JsonNode parts = readJson(text);
        if (parts == null
                || !parts.isArray()
                || parts.size() != fields.size()
                || !parts.valueStream().allMatch(KeyParser::isKeyPart)) {
            throw new MalformedDataException("expected a JSON array with a string or an integer for each of "
                    + fields.stream().map(RowLayout.InputField::name).toList());
        }
        ByteWriter content = new ByteWriter(Key.MAX_ENCODED_BYTES);
        for (int index = 0; index < fields.size(); index++) {
            parsePart(index, parts.get(index).asText().getBytes(UTF_8), key);
            key.writeEncoding(content);
        }
        key.setBytes(content.getArray(), 0, content.getLength());
    }

    private static boolean isKeyPart(JsonNode part) {
        return part.isIntegralNumber()
                || (part.isTextual() && UTF_8.newEncoder().canEncode(part.asText()));
    }

    private static @Nullable JsonNode readJson(byte[] text) {
        try {
            return JSON.readTree(text);
        } catch (IOException e) {
            return null;
        }
    }

    private void parsePart(int index, byte[] text, Key key) {
        RowLayout.InputField field = fields.get(index);
        Schema schema = getSchema(field);
        byte[] content = readers.get(index).isText() ? text : parseHexadecimal(field, text);
        if (schema.getType() == Schema.Type.FIXED && content.length != schema.getFixedSize()) {
            throw new MalformedDataException(field.name() + " must have " + schema.getFixedSize() + " bytes");
        }
        readers.get(index).readKey(content, 0, content.length, key);
        if ((schema.getType() == Schema.Type.LONG || schema.getType() == Schema.Type.INT) && !key.isInteger()) {
            throw new MalformedDataException(field.name() + " must be a decimal integer without leading zeros");
        }
    }

    /** A key of JSON is that of its text. */
    private static Schema getSchema(RowLayout.InputField field) {
        return Objects.requireNonNullElse(field.schema(), STRING_TYPE);
    }

    private static byte[] parseHexadecimal(RowLayout.InputField field, byte[] text) {
        String digits = new String(text, UTF_8);
        try {
            return HexFormat.of().parseHex(text.length == KeyText.UUID_TEXT_BYTES ? digits.replace("-", "") : digits);
        } catch (IllegalArgumentException e) {
            throw new MalformedDataException(field.name() + " must be hexadecimal, or a UUID");
        }
    }
}
