package dev.gangway.commandsupport.codec;

import com.fasterxml.jackson.core.io.NumberOutput;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.gangway.protocol.job.IsoTimes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.avro.Conversions;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericFixed;

/** Converts between text and Avro's scalar types. A value that its type cannot hold causes a runtime exception. */
final class AvroScalars {
    private static final int UUID_BYTES = 16;

    /** Bounds the work of rescaling a number such as 1e999999999. */
    private static final int MAX_SCALE = 2000;

    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
    private static final Conversions.DecimalConversion DECIMALS = new Conversions.DecimalConversion();
    private static final Conversions.BigDecimalConversion BIG_DECIMALS = new Conversions.BigDecimalConversion();

    private AvroScalars() {}

    static boolean isNumeric(Schema schema) {
        return switch (schema.getType()) {
            case INT, LONG, FLOAT, DOUBLE -> true;
            default -> isDecimal(schema);
        };
    }

    private static boolean isDecimal(Schema schema) {
        return schema.getLogicalType() instanceof LogicalTypes.Decimal
                || schema.getLogicalType() instanceof LogicalTypes.BigDecimal;
    }

    static Object parseScalar(String text, Schema schema) {
        if (isDecimal(schema)) {
            return encodeDecimal(parseNumber(text), schema);
        }
        return switch (schema.getType()) {
            case INT -> Integer.valueOf(Math.toIntExact(parseInteger(text.strip(), schema)));
            case LONG -> Long.valueOf(parseInteger(text.strip(), schema));
            case FLOAT -> requireSameNumber(text, Float.valueOf(text));
            case DOUBLE -> requireSameNumber(text, Double.valueOf(text));
            case BYTES -> ByteBuffer.wrap(HexFormat.of().parseHex(text));
            case FIXED -> requireValid(new GenericData.Fixed(schema, parseFixed(text, schema)), schema);
            case ENUM -> requireValid(new GenericData.EnumSymbol(schema, text), schema);
            default -> {
                requireCondition(StandardCharsets.UTF_8.newEncoder().canEncode(text));
                yield text;
            }
        };
    }

    private static BigDecimal parseNumber(String text) {
        BigDecimal number = new BigDecimal(text.strip());
        requireCondition(number.scale() >= -MAX_SCALE && number.scale() <= MAX_SCALE);
        return number;
    }

    private static Object encodeDecimal(BigDecimal number, Schema schema) {
        if (!(schema.getLogicalType() instanceof LogicalTypes.Decimal type)) {
            return BIG_DECIMALS.toBytes(number, schema, schema.getLogicalType());
        }
        BigDecimal scaled = number.setScale(type.getScale(), RoundingMode.UNNECESSARY);
        return schema.getType() == Schema.Type.FIXED
                ? DECIMALS.toFixed(scaled, schema, type)
                : DECIMALS.toBytes(scaled, schema, type);
    }

    /** Accepts {@code value} if {@code text} is its shortest or its exact decimal form. */
    private static Number requireSameNumber(String text, Number value) {
        if (!text.matches("NaN|-?Infinity")) {
            BigDecimal expected = parseNumber(text).stripTrailingZeros();
            requireCondition(expected.compareTo(new BigDecimal(formatNumber(value))) == 0
                    || expected.compareTo(new BigDecimal(value.doubleValue())) == 0
                    // A double may be printed with 17 digits, of which the last ones are not the shortest form's.
                    || (value instanceof Double
                            && expected.scale() > 0
                            && expected.compareTo(new BigDecimal(value.doubleValue())
                                            .setScale(expected.scale(), RoundingMode.HALF_EVEN))
                                    == 0));
        }
        return value;
    }

    /** The shortest decimal that converts to {@code value}, which {@code toString} does not always give in JDK 17. */
    static String formatNumber(Number value) {
        return value instanceof Float
                ? NumberOutput.toString(value.floatValue(), true)
                : NumberOutput.toString(value.doubleValue(), true);
    }

    /** A number, or ISO 8601 of the kind that the logical type holds. A plain long holds epoch milliseconds. */
    private static long parseInteger(String text, Schema schema) {
        if (!text.matches("\\d{4}-.*|\\d{8}T.*|.*:.*")) {
            return parseNumber(text).longValueExact();
        }
        String logicalType = Objects.requireNonNullElse(schema.getProp("logicalType"), "timestamp-millis");
        if (logicalType.equals("date")) {
            return LocalDate.parse(text).toEpochDay();
        }
        Instant time;
        if (logicalType.startsWith("time-")) {
            time = Instant.EPOCH.plusNanos(LocalTime.parse(text).toNanoOfDay());
        } else if (logicalType.startsWith("local-")) {
            time = LocalDateTime.parse(text.replace(' ', 'T')).toInstant(ZoneOffset.UTC);
        } else {
            time = IsoTimes.parseTime(text);
        }
        int scale = logicalType.endsWith("nanos") ? 9 : logicalType.endsWith("micros") ? 6 : 3;
        return BigDecimal.valueOf(time.getEpochSecond())
                .add(BigDecimal.valueOf(time.getNano(), 9))
                .movePointRight(scale)
                .setScale(0, RoundingMode.FLOOR)
                .longValueExact();
    }

    private static byte[] parseFixed(String text, Schema schema) {
        return HexFormat.of()
                .parseHex(
                        schema.getFixedSize() == UUID_BYTES
                                ? text.replaceAll("(?i)^urn:uuid:|^\\{|}$|-", "")
                                : text.replace("-", ""));
    }

    private static Object requireValid(Object datum, Schema schema) {
        requireCondition(GenericData.get().validate(schema, datum));
        return datum;
    }

    private static void requireCondition(boolean satisfied) {
        if (!satisfied) {
            throw new IllegalArgumentException("the type cannot hold the value");
        }
    }

    static String describeType(Schema schema) {
        if (schema.getLogicalType() instanceof LogicalTypes.Decimal type) {
            return "decimal(" + type.getPrecision() + "," + type.getScale() + ")";
        }
        return switch (schema.getType()) {
            case FIXED ->
                schema.getFixedSize() == UUID_BYTES ? "UUID" : 2 * schema.getFixedSize() + " hexadecimal digits";
            case FLOAT, DOUBLE -> "a number that a " + schema.getName() + " holds without rounding";
            case UNION ->
                schema.getTypes().stream().map(AvroScalars::describeType).collect(Collectors.joining(" or "));
            default ->
                schema.getName()
                        + (schema.getLogicalType() == null
                                ? ""
                                : " (" + schema.getLogicalType().getName() + ")");
        };
    }

    /** The inverse of {@link #parseScalar}. */
    static JsonNode formatScalar(Object datum, Schema schema) {
        if (datum instanceof GenericFixed fixed) {
            return formatBytes(fixed.bytes(), schema);
        } else if (datum instanceof ByteBuffer buffer) {
            byte[] bytes = new byte[buffer.remaining()];
            buffer.get(bytes);
            return formatBytes(bytes, schema);
        } else if (datum instanceof Long || datum instanceof Integer) {
            return NODES.numberNode(((Number) datum).longValue());
        } else if (datum instanceof Number number && Double.isFinite(number.doubleValue())) {
            return NODES.rawValueNode(new RawValue(formatNumber(number)));
        }
        return datum instanceof Boolean value ? NODES.booleanNode(value) : NODES.textNode(datum.toString());
    }

    private static JsonNode formatBytes(byte[] bytes, Schema schema) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        if (isDecimal(schema)) {
            BigDecimal number = schema.getLogicalType() instanceof LogicalTypes.Decimal type
                    ? new BigDecimal(new BigInteger(bytes), type.getScale())
                    : BIG_DECIMALS.fromBytes(buffer, schema, schema.getLogicalType());
            return DecimalNode.valueOf(number);
        }
        return NODES.textNode(
                schema.getType() == Schema.Type.FIXED && bytes.length == UUID_BYTES
                        ? new UUID(buffer.getLong(), buffer.getLong()).toString()
                        : HexFormat.of().formatHex(bytes));
    }
}
