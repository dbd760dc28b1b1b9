package dev.gangway.commandsupport.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.json.JsonText;
import dev.gangway.operators.format.value.KeyText;
import java.nio.ByteBuffer;
import java.util.IdentityHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;

/**
 * Prints valid Avro records as the text of {@link AvroJsonConverter#decodeAvro}, without a tree, and for the common
 * types without allocation. Used by one thread.
 */
public final class AvroJsonPrinter {
    private static final byte[] NULL = "null".getBytes(UTF_8);
    private static final byte[] TRUE = "true".getBytes(UTF_8);
    private static final byte[] FALSE = "false".getBytes(UTF_8);

    /** Beyond this scale, {@link BigDecimal#toString} may use an exponent. */
    private static final int MAX_PLAIN_SCALE = 6;

    /** A compiled schema. {@code labels} has the member prefixes of a record, or the quoted symbols of an enum. */
    private static final class Node {
        final Schema schema;
        final Schema.Type type;
        Node[] children = new Node[0];
        byte[][] labels = new byte[0][];

        Node(Schema schema) {
            this.schema = schema;
            type = schema.getType();
        }
    }

    private final IdentityHashMap<Schema, Node> nodesBySchema = new IdentityHashMap<>();
    private final ByteReader input = new ByteReader();
    private final Node[] fields;
    private final byte[][] prefixes;
    private final int keyFieldCount;

    /**
     * @param naming maps the name of a top-level field to the printed one
     * @param keyFieldCount the number of leading fields in which an integer that a double would round is a string
     */
    public AvroJsonPrinter(Schema record, UnaryOperator<String> naming, int keyFieldCount) {
        this.keyFieldCount = keyFieldCount;
        fields = compileSchema(record).children;
        prefixes = record.getFields().stream()
                .map(field -> JsonText.encodeFieldPrefix(',', naming.apply(field.name())))
                .map(Bytes::addCopyPadding)
                .toArray(byte[][]::new);
    }

    private Node compileSchema(Schema schema) {
        Node node = nodesBySchema.get(schema);
        if (node != null) {
            return node;
        }
        node = new Node(schema);
        nodesBySchema.put(schema, node);
        Stream<Schema> children =
                switch (node.type) {
                    case RECORD -> schema.getFields().stream().map(Schema.Field::schema);
                    case UNION -> schema.getTypes().stream();
                    case ARRAY -> Stream.of(schema.getElementType());
                    case MAP -> Stream.of(schema.getValueType());
                    default -> Stream.empty();
                };
        node.children = children.map(this::compileSchema).toArray(Node[]::new);
        Stream<byte[]> labels =
                switch (node.type) {
                    case RECORD ->
                        schema.getFields().stream()
                                .map(field -> (field.pos() == 0 ? "\"" : ",\"") + field.name() + "\":")
                                .map(text -> text.getBytes(UTF_8));
                    case ENUM -> schema.getEnumSymbols().stream().map(symbol -> ('"' + symbol + '"').getBytes(UTF_8));
                    default -> Stream.empty();
                };
        node.labels = labels.toArray(byte[][]::new);
        return node;
    }

    /** Appends a comma, the name and the value of each field. */
    public void writeMembers(byte[] value, int offset, int length, ByteWriter output) {
        input.wrapArray(value, offset, length);
        for (int index = 0; index < fields.length; index++) {
            output.writeBytes(prefixes[index], 0, prefixes[index].length - Bytes.COPY_PADDING_BYTES);
            if (fields[index].type == Schema.Type.LONG) {
                long number = input.readZigzag();
                if (index < keyFieldCount && !JsonText.isSafeInteger(number)) {
                    output.writeBytes(("\"" + number + '"').getBytes(UTF_8));
                } else {
                    output.writeDecimal(number);
                }
            } else {
                writeDatum(fields[index], output);
            }
        }
    }

    private void writeDatum(Node node, ByteWriter output) {
        switch (node.type) {
            case NULL -> output.writeBytes(NULL);
            case BOOLEAN -> output.writeBytes(input.readByte() == 0 ? FALSE : TRUE);
            case INT, LONG -> output.writeDecimal(input.readZigzag());
            case FLOAT ->
                writeFloatingPoint(
                        Float.intBitsToFloat(Bytes.getInt(input.getArray(), input.skipBytes(Float.BYTES))), output);
            case DOUBLE ->
                writeFloatingPoint(
                        Double.longBitsToDouble(Bytes.getLong(input.getArray(), input.skipBytes(Double.BYTES))),
                        output);
            case STRING -> writeString(output);
            case ENUM -> output.writeBytes(node.labels[(int) input.readZigzag()]);
            case BYTES -> writeBytes(node, input.skipPrefixedBytes(), output);
            case FIXED -> writeBytes(node, input.skipBytes(node.schema.getFixedSize()), output);
            case UNION -> writeDatum(node.children[(int) input.readZigzag()], output);
            case RECORD -> writeRecord(node, output);
            case ARRAY, MAP -> writeCollection(node, output);
        }
    }

    private void writeString(ByteWriter output) {
        JsonText.writeString(input.getArray(), input.skipPrefixedBytes(), input.getPosition(), output);
    }

    private static void writeFloatingPoint(Number number, ByteWriter output) {
        String text = Double.isFinite(number.doubleValue()) ? AvroScalars.formatNumber(number) : "\"" + number + '"';
        output.writeBytes(text.getBytes(UTF_8));
    }

    /** The content runs from {@code start} to the input's position. */
    private void writeBytes(Node node, int start, ByteWriter output) {
        byte[] array = input.getArray();
        int length = input.getPosition() - start;
        boolean isDecimal = node.schema.getLogicalType() instanceof LogicalTypes.Decimal;
        int scale = isDecimal ? ((LogicalTypes.Decimal) node.schema.getLogicalType()).getScale() : 0;
        if (isDecimal && scale <= MAX_PLAIN_SCALE && length > 0 && length <= Long.BYTES) {
            long bigEndian = Long.reverseBytes(Bytes.getPartialWord(array, start, length));
            output.writeDecimal(bigEndian >> (Long.SIZE - Byte.SIZE * length), scale);
        } else if (!isDecimal && node.type == Schema.Type.FIXED && length == KeyText.UUID_BYTES) {
            output.writeByte('"');
            KeyText.writeUuid(array, start, output);
            output.writeByte('"');
        } else {
            JsonNode json = AvroScalars.formatScalar(ByteBuffer.wrap(array, start, length), node.schema);
            output.writeBytes((json.isNumber() ? json.asText() : '"' + json.asText() + '"').getBytes(UTF_8));
        }
    }

    private void writeRecord(Node node, ByteWriter output) {
        output.writeByte('{');
        for (int index = 0; index < node.children.length; index++) {
            output.writeBytes(node.labels[index]);
            writeDatum(node.children[index], output);
        }
        output.writeByte('}');
    }

    /** Requires blocks without a byte count, as {@link AvroJsonConverter#encodeAvro} writes them. */
    private void writeCollection(Node node, ByteWriter output) {
        boolean isMap = node.type == Schema.Type.MAP;
        output.writeByte(isMap ? '{' : '[');
        int start = output.getLength();
        for (long count = input.readZigzag(); count > 0; count = count > 1 ? count - 1 : input.readZigzag()) {
            if (output.getLength() > start) {
                output.writeByte(',');
            }
            if (isMap) {
                writeString(output);
                output.writeByte(':');
            }
            writeDatum(node.children[0], output);
        }
        output.writeByte(isMap ? '}' : ']');
    }
}
