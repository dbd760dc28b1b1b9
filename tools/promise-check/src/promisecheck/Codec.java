package promisecheck;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;

/** Encodes input values and decodes count rows. */
record Codec(Workload workload) {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final int TERMINAL_BYTE_COUNT = 3;

    record CountRow(String key, long windowEnd, List<Long> counts) {}

    static JsonNode parseJson(byte[] text) {
        try {
            return MAPPER.readTree(text);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    String formatSchema() {
        String idType =
                switch (workload.idType()) {
                    case FIXED -> "{\"type\": \"fixed\", \"name\": \"Ref\", \"size\": 16}";
                    case STRING -> "\"string\"";
                    case LONG -> "\"long\"";
                };
        return """
                {"type": "record", "name": "Audit", "fields": [
                  {"name": "serial", "type": "long"},
                  {"name": "account", "type": ["null", "string"]},
                  {"name": "when", "type": "long"},
                  {"name": "terminal", "type": {"type": "fixed", "name": "Terminal", "size": %d}},
                  {"name": "ref", "type": %s}]}
                """.formatted(TERMINAL_BYTE_COUNT, idType);
    }

    String createId(Random random) {
        return switch (workload.idType()) {
            case FIXED -> new UUID(random.nextLong(), random.nextLong()).toString();
            case STRING -> "réf/" + "x".repeat(random.nextInt(50) == 0 || workload.hasLongState() ? 200 : 0) + random.nextLong();
            case LONG -> Long.toString(random.nextLong());
        };
    }

    /** One account has a fifth of the events; the next ones are the key types' boundary cases. */
    Event createEvent(String id, long eventTime, Random random) {
        int accountIndex = random.nextInt(5) == 0 ? 0 : (int) (Math.pow(random.nextDouble(), 3) * 50_000);
        String account =
                switch (accountIndex) {
                    case 1 -> "k".repeat(256);
                    case 2 -> "k".repeat(255) + "l";
                    case 3 -> "42";
                    case 4 -> "042";
                    default -> "口座 " + accountIndex;
                };
        int terminalIndex = (int) (Math.pow(random.nextDouble(), 4) * 300);
        String terminal = workload.isJson()
                ? Integer.toString(terminalIndex - 5)
                : HexFormat.of().toHexDigits(terminalIndex, 2 * TERMINAL_BYTE_COUNT);
        byte[] value = workload.isJson()
                ? encodeJson(id, eventTime, account, terminal, random)
                : encodeAvro(id, eventTime, account, terminal, random);
        if (workload.findRules() == null) {
            return new Event(id, eventTime, account, terminal, 0, 0, value, false);
        }
        int shop = (int) (Math.pow(random.nextDouble(), 1.5) * 200);
        int amount = random.nextInt(1_000);
        value = replaceText(value, "\"extra\"", "\"shop\":" + shop + ",\"amount\":" + amount + ",\"extra\"");
        return new Event(id, eventTime, account, terminal, shop, amount, value, false);
    }

    Event createEventWithoutAccount(String id, long eventTime, Random random) {
        Event event = createEvent(id, eventTime, random);
        byte[] value = workload.isJson()
                ? replaceText(event.value(), "\"account\"", "\"other\"")
                : encodeAvro(id, eventTime, null, event.terminal(), random);
        return new Event(id, eventTime, null, event.terminal(), event.shop(), event.amount(), value, false);
    }

    private static byte[] replaceText(byte[] value, String text, String replacement) {
        return new String(value, UTF_8).replace(text, replacement).getBytes(UTF_8);
    }

    Event createMalformedEvent(long eventTime, Random random) {
        Event event = createEvent(createId(random), eventTime, random);
        byte[] valid = event.value();
        boolean hasTextId = workload.hasDeduplication() && workload.idType() == Workload.IdType.STRING;
        byte[] value =
                switch (random.nextInt(5)) {
                    case 0 -> null;
                    case 1 -> Arrays.copyOf(valid, random.nextInt(valid.length));
                    case 2 ->
                        ByteBuffer.allocate(2 * valid.length)
                                .put(valid)
                                .put(valid)
                                .array();
                    case 3 -> replaceWithInvalidUtf8(valid, event.account());
                    default -> {
                        if (hasTextId) {
                            yield createEvent("", eventTime, random).value();
                        }
                        String requiredField = workload.hasDeduplication() ? "\"ref\"" : "\"when\"";
                        yield workload.isJson() ? replaceText(valid, requiredField, "\"other\"") : new byte[0];
                    }
                };
        return new Event(event.id(), eventTime, event.account(), event.terminal(), event.shop(), event.amount(), value, true);
    }

    private byte[] replaceWithInvalidUtf8(byte[] valid, String account) {
        byte[] value = valid.clone();
        byte[] accountBytes = account.getBytes(UTF_8);
        int index = 0;
        while (!Arrays.equals(value, index, index + accountBytes.length, accountBytes, 0, accountBytes.length)) {
            index++;
        }
        value[index] = (byte) 0xff;
        return value;
    }

    private byte[] encodeJson(String id, long eventTime, String account, String terminal, Random random) {
        String time =
                switch (Math.abs(eventTime >> 42) > 0 ? 0 : random.nextInt(3)) {
                    case 0 -> Long.toString(eventTime);
                    case 1 -> quoteText(Long.toString(eventTime));
                    default ->
                        quoteText(DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
                                Instant.ofEpochMilli(eventTime).atOffset(ZoneOffset.ofHoursMinutes(5, 45))));
                };
        boolean isNumericId = workload.idType() == Workload.IdType.LONG && random.nextBoolean();
        return ("{\"account\":" + quoteText(account) + ",\"extra\":{\"when\":[1],\"serial\":" + random.nextInt()
                        + "}, \"when\":" + time
                        + ",\"terminal\":" + (random.nextBoolean() ? terminal : quoteText(terminal))
                        + ",\"ref\":" + (isNumericId ? id : quoteText(id)) + "}")
                .getBytes(UTF_8);
    }

    private static String quoteText(String text) {
        return '"' + text + '"';
    }

    private byte[] encodeAvro(String id, long eventTime, String account, String terminal, Random random) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        BinaryEncoder encoder = EncoderFactory.get().directBinaryEncoder(output, null);
        try {
            // No byte of the serial is an ASCII digit or letter, so replaceWithInvalidUtf8 finds the account.
            encoder.writeLong(random.nextInt(1 << 20) | 1L << 27);
            encoder.writeIndex(account == null ? 0 : 1);
            if (account != null) {
                encoder.writeString(account);
            }
            encoder.writeLong(eventTime);
            encoder.writeFixed(HexFormat.of().parseHex(terminal));
            switch (workload.idType()) {
                case FIXED -> encoder.writeFixed(HexFormat.of().parseHex(id.replace("-", "")));
                case STRING -> encoder.writeString(id);
                case LONG -> encoder.writeLong(Long.parseLong(id));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return output.toByteArray();
    }

    /** Corrections and lookup answers have these fields too. */
    static CountRow decodeJsonRow(Workload.Window window, JsonNode row) {
        return new CountRow(
                row.required(window.keyField()).asText(),
                row.required("window_end").longValue(),
                window.rules() != null
                        ? RuleStage.decodeValues(window, row)
                        : window.sizesMs().stream().map(size -> row.required("count_" + size + "ms").longValue()).toList());
    }

    CountRow decodeCountRow(Workload.Window window, byte[] value) throws IOException {
        if (workload.isJson()) {
            return decodeJsonRow(window, parseJson(value));
        }
        List<Long> counts = new ArrayList<>();
        BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(value, null);
        String key;
        if (window.keyField().equals("account")) {
            key = decoder.readString();
        } else {
            byte[] keyBytes = new byte[TERMINAL_BYTE_COUNT];
            decoder.readFixed(keyBytes);
            key = HexFormat.of().formatHex(keyBytes);
        }
        long windowEnd = decoder.readLong();
        while (!decoder.isEnd()) {
            counts.add(decoder.readLong());
        }
        return new CountRow(key, windowEnd, counts);
    }
}
