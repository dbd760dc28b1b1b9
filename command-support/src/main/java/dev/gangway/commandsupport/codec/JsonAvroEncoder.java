package dev.gangway.commandsupport.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.operators.format.json.JsonScanner;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.job.AvroSchemas;
import dev.gangway.protocol.job.JobSpec;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Encodes JSON objects as {@link ValueCodec#encodeValue} does for a record schema, and for the common types without a
 * tree or an allocation. {@link AvroJsonConverter} converts the other fields, and describes every invalid value. Used by
 * one thread.
 */
public final class JsonAvroEncoder {
    /** Two quotes and a colon. */
    private static final int NAME_SYNTAX_BYTES = 3;

    /** A field, and where its value lies in the current text. */
    private final class Member {
        final Schema.Field field;
        final byte[] name;
        final String path;
        final boolean refusesDefault;

        /** The name with its quotes and colon. */
        final long[] nameWords;

        /** The index of the branch that is not null, in a union of it and null; otherwise -1. */
        final int branchIndex;

        final boolean isLong;
        final AvroScalarWriter scalarWriter;

        /** Null unless the type is a record, and this is its first use or on a required path. */
        final Member @Nullable [] children;

        /** Null if the field requires a value. */
        final byte @Nullable [] absentEncoding;

        final byte @Nullable [] nullEncoding;

        /** The value starts at {@code start}, which is -1 if it is absent. */
        int start;

        int end;
        boolean hasEscapes;

        /** The result of {@link JsonScanner#scanShortInteger} for a field that {@link #isLong}, and otherwise -1. */
        long integer;

        Member(Schema.Field field, String pathPrefix) {
            this.field = field;
            path = pathPrefix + field.name();
            name = field.name().getBytes(UTF_8);
            nameWords = JsonScanner.convertToWords('"' + field.name() + "\":");
            Schema type = field.schema();
            boolean isOptional = type.isUnion() && type.getTypes().size() == 2 && type.isNullable();
            branchIndex = isOptional ? 1 - type.getIndexNamed("null") : -1;
            type = isOptional ? type.getTypes().get(branchIndex) : type;
            isLong = type.getType() == Schema.Type.LONG;
            scalarWriter = AvroScalarWriter.createWriter(type);
            boolean isRequired = requiredPaths.stream().anyMatch(required -> (required + ".").startsWith(path + "."));
            children = type.getType() == Schema.Type.RECORD
                            && (isRequired || !compiledRecordNames.contains(type.getFullName()))
                    ? compileRecord(type, path + ".")
                    : null;
            byte[] defaultEncoding = encodeIfValid(MissingNode.getInstance(), field);
            refusesDefault = defaultEncoding != null && AvroSchemas.getDefaultValue(field) != null && isRequired;
            absentEncoding = refusesDefault ? null : defaultEncoding;
            nullEncoding = encodeIfValid(NullNode.getInstance(), field);
        }
    }

    private final ValueCodec codec;
    private final List<String> requiredPaths;
    private final Set<String> compiledRecordNames = new HashSet<>();
    private final Member[] members;
    private final JsonScanner scanner = new JsonScanner();
    private final ByteWriter output = new ByteWriter(256);

    /** The fields at {@code requiredPaths}, and the records that enclose them, take no default other than null. */
    public JsonAvroEncoder(String schema, List<String> requiredPaths) {
        this.requiredPaths = requiredPaths;
        codec = new ValueCodec(new TopicSchema(JobSpec.Format.AVRO, schema));
        members = compileRecord(AvroSchemas.parseSchema(schema), "");
    }

    private Member[] compileRecord(Schema record, String pathPrefix) {
        compiledRecordNames.add(record.getFullName());
        return record.getFields().stream()
                .map(field -> new Member(field, pathPrefix))
                .toArray(Member[]::new);
    }

    private static byte @Nullable [] encodeIfValid(JsonNode value, Schema.Field field) {
        try {
            return AvroJsonConverter.encodeField(value, field);
        } catch (IllegalArgumentException error) {
            return null;
        }
    }

    /**
     * Returns the datum of valid UTF-8 text, in a buffer that the next call overwrites.
     *
     * @throws IllegalArgumentException as {@link ValueCodec#encodeValue} does
     */
    public ByteWriter encodeValue(byte[] text, int start, int end) throws IOException {
        output.clear();
        if (!tryEncodeValue(text, start, end)) {
            output.clear();
            output.writeBytes(codec.encodeValue(new String(text, start, end - start, UTF_8)));
            checkRequiredFields(ValueCodec.parseJson(Arrays.copyOfRange(text, start, end)), members);
        }
        return output;
    }

    private static void checkRequiredFields(JsonNode record, Member @Nullable [] fields) {
        if (fields == null || !record.isObject()) {
            return;
        }
        for (Member member : fields) {
            JsonNode value = record.path(member.field.name());
            if (value.isMissingNode() && member.refusesDefault) {
                throw new IllegalArgumentException(
                        "field " + member.path + " is missing; an id or event time takes no default");
            }
            checkRequiredFields(value, member.children);
        }
    }

    private boolean tryEncodeValue(byte[] text, int start, int end) {
        try {
            scanner.wrapText(text, start, end - start);
            return scanner.consumeIfPresent('{')
                    && scanMembers(text, members, 1)
                    && scanner.isAtEnd()
                    && writeMembers(text, members);
        } catch (MalformedDataException | IllegalArgumentException error) {
            return false;
        }
    }

    /** Scans an object after its opening brace. Only the top-level one may have unknown members. */
    private boolean scanMembers(byte[] text, Member[] fields, int depth) {
        for (Member member : fields) {
            member.start = -1;
        }
        if (scanner.consumeIfPresent('}')) {
            return true;
        }
        int expectedIndex = 0;
        do {
            // Members usually have the order of the schema.
            int index = expectedIndex;
            if (index == fields.length
                    || !scanner.consumeIfPresent(
                            fields[index].nameWords, fields[index].name.length + NAME_SYNTAX_BYTES)) {
                if (scanner.scanName() != JsonScanner.Token.STRING) {
                    return false;
                }
                index = findMember(text, fields);
            }
            if (index < 0) {
                if (depth > 1) {
                    return false;
                }
                scanner.scanValue(depth);
                continue;
            }
            Member member = fields[index];
            expectedIndex = index + 1;
            member.start = scanner.findNextOffset();
            member.integer = member.isLong ? scanner.scanShortInteger() : -1;
            if (member.integer >= 0) {
                member.hasEscapes = false;
            } else if (member.children == null || !scanner.consumeIfPresent('{')) {
                member.hasEscapes = scanner.scanValue(depth) == JsonScanner.Token.ESCAPED_STRING;
            } else if (!scanMembers(text, member.children, depth + 1)) {
                return false;
            }
            member.end = scanner.getOffset();
        } while (scanner.consumeSeparator('}'));
        return true;
    }

    /** Returns the index of the name that was scanned last, or -1. */
    private int findMember(byte[] text, Member[] fields) {
        int start = scanner.getTokenStart();
        int end = scanner.getTokenEnd();
        for (int index = 0; index < fields.length; index++) {
            byte[] name = fields[index].name;
            if (name.length == end - start && Arrays.equals(text, start, end, name, 0, name.length)) {
                return index;
            }
        }
        return -1;
    }

    private boolean writeMembers(byte[] text, Member[] fields) {
        for (Member member : fields) {
            if (member.start < 0 || text[member.start] == 'n') {
                byte[] encoding = member.start < 0 ? member.absentEncoding : member.nullEncoding;
                if (encoding == null) {
                    return false;
                }
                output.writeBytes(encoding);
                continue;
            }
            int outputStart = output.getLength();
            if (!tryWriteValue(text, member)) {
                output.truncate(outputStart);
                JsonNode value = ValueCodec.parseJson(Arrays.copyOfRange(text, member.start, member.end));
                checkRequiredFields(value, member.children);
                output.writeBytes(AvroJsonConverter.encodeField(value, member.field));
            }
        }
        return true;
    }

    private boolean tryWriteValue(byte[] text, Member member) {
        if (member.branchIndex >= 0) {
            output.writeZigzag(member.branchIndex);
        }
        if (member.integer >= 0) {
            output.writeZigzag(member.integer);
            return true;
        }
        return switch (text[member.start]) {
            case '{' -> member.children != null && writeMembers(text, member.children);
            case '[' -> false;
            case '"' ->
                !member.hasEscapes
                        && member.scalarWriter.writeScalar(text, member.start + 1, member.end - 1, true, output);
            default -> member.scalarWriter.writeScalar(text, member.start, member.end, false, output);
        };
    }
}
