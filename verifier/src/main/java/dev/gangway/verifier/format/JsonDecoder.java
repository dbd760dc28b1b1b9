package dev.gangway.verifier.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.List;

/** Reads one JSON object per value with Jackson's streaming parser. */
final class JsonDecoder extends RecordDecoder {
    private final JsonFactory factory = new JsonFactory();

    JsonDecoder(List<String> keyNames, List<String> numberNames) {
        super(keyNames, numberNames);
    }

    @Override
    boolean readFields(byte[] value) throws IOException {
        validateUtf8(value, value.length);
        try (JsonParser parser = factory.createParser(value)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                return false;
            }
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                JsonToken token = parser.nextToken();
                if (token == JsonToken.VALUE_NUMBER_INT || token == JsonToken.VALUE_STRING) {
                    readScalar(parser, keyFields.indexOf(name), numberFields.indexOf(name));
                } else {
                    parser.skipChildren();
                }
            }
            return parser.nextToken() == null;
        }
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
