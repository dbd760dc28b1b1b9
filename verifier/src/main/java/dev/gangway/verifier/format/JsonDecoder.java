package dev.gangway.verifier.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Reads one JSON object per value with Jackson's streaming parser. */
final class JsonDecoder extends RecordDecoder {
    private static final int MAX_NESTING_DEPTH = 200;

    private final JsonFactory factory = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_NESTING_DEPTH)
                    .maxNumberLength(MAX_VALUE_BYTES)
                    .maxNameLength(MAX_VALUE_BYTES)
                    .build())
            .build();

    private final List<String> nestedFields;

    /** The fields with dots that the current value has as top-level members, which take precedence. */
    private final Set<String> topLevelNames = new HashSet<>();

    JsonDecoder(List<String> keyNames, List<String> numberNames, List<String> valueNames) {
        super(keyNames, numberNames, valueNames);
        nestedFields = listFields().stream().filter(name -> name.contains(".")).toList();
    }

    @Override
    boolean readFields(byte[] value) throws IOException {
        // Jackson would read a value with a zero byte at its start as UTF-16 or UTF-32.
        if (value.length < 2 || value[0] == 0 || value[1] == 0) {
            return false;
        }
        validateUtf8(value, value.length);
        try (JsonParser parser = factory.createParser(value)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                return false;
            }
            topLevelNames.clear();
            readMembers(parser, "");
            return parser.nextToken() == null;
        }
    }

    private void readMembers(JsonParser parser, String prefix) throws IOException {
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            JsonToken token = parser.nextToken();
            String path = prefix.isEmpty() ? name : prefix + name;
            boolean hasDots = !nestedFields.isEmpty() && name.contains(".");
            if (hasDots && prefix.isEmpty()) {
                topLevelNames.add(name);
                clearField(name);
            }
            boolean hasChildren = !hasDots && clearChildren(path);
            if (prefix.isEmpty() || !(hasDots || topLevelNames.contains(path))) {
                readMember(parser, token, path);
            }
            if (hasChildren && token == JsonToken.START_OBJECT) {
                readMembers(parser, path + ".");
            } else {
                parser.skipChildren();
            }
        }
    }

    /** Of two members with one name, the last counts. Returns whether any field is nested in {@code path}. */
    private boolean clearChildren(String path) {
        boolean hasChildren = false;
        for (String field : nestedFields) {
            if (field.startsWith(path + ".") && !topLevelNames.contains(field)) {
                clearField(field);
                hasChildren = true;
            }
        }
        return hasChildren;
    }

    private void readMember(JsonParser parser, JsonToken actualToken, String path) throws IOException {
        boolean isRead = keyFields.contains(path) || valueFields.contains(path);
        JsonToken token = isRead && actualToken == JsonToken.VALUE_STRING && hasUnpairedSurrogate(parser.getText())
                ? JsonToken.NOT_AVAILABLE
                : actualToken;
        if (token == JsonToken.VALUE_NUMBER_INT || token == JsonToken.VALUE_STRING) {
            readScalar(parser, keyFields.indexOf(path), numberFields.indexOf(path));
        } else if (token == JsonToken.VALUE_NUMBER_FLOAT) {
            readScalar(parser, -1, numberFields.indexOf(path));
        }
        int valueIndex = valueFields.indexOf(path);
        if (valueIndex >= 0) {
            values[valueIndex] = switch (token) {
                case VALUE_NULL -> null;
                case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> Scalars.convertNumberText(parser.getText(), null);
                case VALUE_STRING, VALUE_TRUE, VALUE_FALSE -> parser.getText();
                default -> new Scalars.Opaque(null);
            };
        }
    }

    private static boolean hasUnpairedSurrogate(String text) {
        return !UTF_8.newEncoder().canEncode(text);
    }

    private void readScalar(JsonParser parser, int keyIndex, int numberIndex) throws IOException {
        boolean isLong =
                parser.isExpectedNumberIntToken() && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
        if (keyIndex >= 0 && isLong) {
            keys[keyIndex].setInteger(parser.getLongValue());
        } else if (keyIndex >= 0) {
            byte[] text = parser.getText().getBytes(UTF_8);
            if (text.length <= MAX_KEY_BYTES) {
                keys[keyIndex].setText(text, text.length);
            }
        }
        if (numberIndex >= 0 && isLong) {
            setNumber(numberIndex, parser.getLongValue());
        } else if (numberIndex >= 0) {
            setNumberFromText(numberIndex, parser.getText());
        }
    }
}
