package dev.gangway.operators.format.decoder;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.operators.format.json.JsonScanner;
import dev.gangway.operators.format.json.JsonScanner.Token;
import dev.gangway.operators.format.json.JsonText;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.EventField;
import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.format.value.MissingKeyCause;
import dev.gangway.operators.format.value.TimeParser;
import dev.gangway.protocol.job.JobSpec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes one JSON object. Unknown members are validated and ignored; of two with one name, the last counts.
 * A field with dots is the top-level member of that name or, if there is none, a member of nested objects. */
final class JsonEventDecoder implements EventDecoder {

    private static final Token[] TOKENS = Token.values();
    private static final int MISSING = -1;
    /** Two quotes and a colon. */
    private static final int NAME_SYNTAX_BYTES = 3;

    /** A member that the job reads, or an object that contains one, and where its value lies in the current record. */
    private static final class Member {
        final byte[] name;
        /** The name with its quotes and colon. */
        final long[] nameWords;

        Member[] children = new Member[0];
        /** The index of the child that came first in the last object, or -1. Producers keep the order of their members. */
        int firstChildIndex = -1;
        /** The index of the sibling that followed it last. */
        int nextIndex = -1;

        /** The ordinal of its {@link Token}, or {@link #MISSING}. Storing a reference would need a write barrier. */
        int tokenOrdinal;

        /** The content of a string or a number; otherwise the whole value. */
        int start;

        int end;
        /** The result of {@link JsonScanner#scanShortInteger}. */
        long integer;

        Member(String name) {
            this.name = name.getBytes(UTF_8);
            nameWords = JsonScanner.convertToWords('"' + name + "\":");
        }

        Member getOrAddChild(String childName) {
            byte[] bytes = childName.getBytes(UTF_8);
            if (findMember(children, bytes, 0, bytes.length) < 0) {
                children = Arrays.copyOf(children, children.length + 1);
                children[children.length - 1] = new Member(childName);
            }
            return children[findMember(children, bytes, 0, bytes.length)];
        }

        void markChildrenMissing() {
            for (Member child : children) {
                child.tokenOrdinal = MISSING;
                if (child.children.length > 0) {
                    child.markChildrenMissing();
                }
            }
        }
    }

    /** {@code nested} is {@code member} itself if the field is not nested. */
    private record Binding(EventField field, Member member, Member nested) {}

    private final DecodedEvent event;
    private final Member root = new Member("");
    private final Binding[] bindings;
    private final JsonScanner scanner = new JsonScanner();
    private final TimeParser timeParser = new TimeParser();
    private byte[] text = new byte[0];

    JsonEventDecoder(JobSpec job, DecodedEvent event) {
        this.event = event;
        bindings =
                EventField.bindFields(job, event).stream().map(this::bindField).toArray(Binding[]::new);
    }

    private Binding bindField(EventField field) {
        Member member = root.getOrAddChild(field.name());
        Member nested = root;
        for (String name : field.name().split("\\.", -1)) {
            nested = nested.getOrAddChild(name);
        }
        return new Binding(field, member, nested);
    }

    @Override
    public DecodedEvent decodeValue(byte[] value, int offset, int length) {
        // Avoids the write barrier, as in ByteReader.wrap.
        if (text != value) {
            text = value;
        }
        root.markChildrenMissing();
        scanner.wrapText(value, offset, length);
        scanObject();
        for (Binding binding : bindings) {
            try {
                convertField(binding);
            } catch (MalformedDataException e) {
                throw EventField.describeFailure(binding.field.name(), e);
            }
        }
        return event;
    }

    private void scanObject() {
        if (!scanner.consumeIfPresent('{') && (!scanner.consumeByteOrderMark() || !scanner.consumeIfPresent('{'))) {
            throw new MalformedDataException("value is not a JSON object");
        }
        scanMembers(root, 1);
        if (!scanner.isAtEnd()) {
            throw new MalformedDataException("trailing bytes after the JSON object");
        }
    }

    /** Scans an object after its opening brace. */
    private void scanMembers(Member parent, int depth) {
        if (scanner.consumeIfPresent('}')) {
            return;
        }
        Member[] members = parent.children;
        int previousIndex = -1;
        do {
            int index = previousIndex < 0 ? parent.firstChildIndex : members[previousIndex].nextIndex;
            if (index < 0
                    || !scanner.consumeIfPresent(
                            members[index].nameWords, members[index].name.length + NAME_SYNTAX_BYTES)) {
                index = scanName(parent, previousIndex);
            }
            if (index < 0) {
                scanner.scanValue(depth);
            } else {
                scanMember(members[index], depth);
                previousIndex = index;
            }
        } while (scanner.consumeSeparator('}'));
    }

    /** Returns the index of the child with the next name, or -1. Only a name without escapes is expected the next time. */
    private int scanName(Member parent, int previousIndex) {
        Token token = scanner.scanName();
        if (token != Token.STRING) {
            byte[] name = JsonText.unescapeString(text, scanner.getTokenStart(), scanner.getTokenEnd());
            return name == null ? -1 : findMember(parent.children, name, 0, name.length);
        }
        int index = findMember(parent.children, text, scanner.getTokenStart(), scanner.getTokenEnd());
        if (index >= 0 && previousIndex < 0) {
            parent.firstChildIndex = index;
        } else if (index >= 0) {
            parent.children[previousIndex].nextIndex = index;
        }
        return index;
    }

    @SuppressWarnings("EnumOrdinal")
    private void scanMember(Member member, int depth) {
        int valueStart = scanner.findNextOffset();
        if (member.children.length > 0) {
            member.markChildrenMissing();
        }
        member.integer = scanner.scanShortInteger();
        if (member.integer >= 0) {
            member.start = valueStart;
            member.end = scanner.getOffset();
            member.tokenOrdinal = Token.INTEGER.ordinal();
            return;
        }
        try {
            Token token = Token.OTHER;
            if (member.children.length > 0 && scanner.consumeIfPresent('{')) {
                scanMembers(member, depth + 1);
            } else {
                token = scanner.scanValue(depth);
            }
            member.start = token == Token.OTHER ? valueStart : scanner.getTokenStart();
            member.end = token == Token.OTHER ? scanner.getOffset() : scanner.getTokenEnd();
            // A number at the very end of a truncated value may have lost digits.
            member.tokenOrdinal = token == Token.INTEGER && scanner.isAtEnd() ? MISSING : token.ordinal();
        } catch (MalformedDataException e) {
            throw EventField.describeFailure(new String(member.name, UTF_8), e);
        }
    }

    private static int findMember(Member[] members, byte[] name, int start, int end) {
        for (int index = 0; index < members.length; index++) {
            byte[] candidate = members[index].name;
            if (candidate.length == end - start && Arrays.equals(name, start, end, candidate, 0, end - start)) {
                return index;
            }
        }
        return -1;
    }

    private void convertField(Binding binding) {
        EventField field = binding.field;
        Member member = binding.member.tokenOrdinal == MISSING ? binding.nested : binding.member;
        Token token = member.tokenOrdinal == MISSING ? null : TOKENS[member.tokenOrdinal];
        if (field.value() != null && token != null) {
            assignValue(field.value(), token, member.start, member.end);
        }
        if (token == null || token == Token.NULL) {
            rejectValue(field, token == null ? MissingKeyCause.ABSENT : MissingKeyCause.NULL);
        } else if (member.integer >= 0) {
            assignInteger(field, member.integer);
        } else if (token == Token.OTHER) {
            if (field.eventTime()) {
                throw new MalformedDataException("expected a number or a string");
            }
            field.markKeysMissing(MissingKeyCause.WRONG_TYPE);
        } else if (token != Token.ESCAPED_STRING) {
            assignField(field, token, text, member.start, member.end - member.start);
        } else {
            byte[] content = JsonText.unescapeString(text, member.start, member.end);
            if (content == null) {
                rejectValue(field, MissingKeyCause.UNPAIRED_SURROGATE);
            } else {
                assignField(field, token, content, 0, content.length);
            }
        }
    }

    private void assignValue(FieldValue value, Token token, int start, int end) {
        int contentLength = end - start;
        switch (token) {
            case NULL -> value.setType(FieldValue.Type.NULL);
            case INTEGER, DECIMAL -> value.setNumberText(text, start, end);
            case STRING -> value.setString(text, start, end);
            case ESCAPED_STRING, OTHER -> {
                boolean isBoolean = token == Token.OTHER && (text[start] == 't' || text[start] == 'f');
                byte[] content = token == Token.OTHER ? null : JsonText.unescapeString(text, start, end);
                if (isBoolean) {
                    value.setString(text, start, end);
                } else if (content != null) {
                    value.setString(content, 0, content.length);
                    contentLength = content.length;
                } else {
                    value.setType(FieldValue.Type.OTHER);
                }
            }
        }
        int quoteCount = token == Token.STRING || token == Token.ESCAPED_STRING ? 1 : 0;
        boolean fitsRow = value.getType() != FieldValue.Type.OTHER && contentLength <= Key.MAX_CONTENT_BYTES;
        value.setEncoding(text, start - quoteCount, fitsRow ? end - start + 2 * quoteCount : -1);
    }

    private static void rejectValue(EventField field, MissingKeyCause cause) {
        if (field.isRequired()) {
            throw new MalformedDataException(cause.getDetail());
        }
        field.markKeysMissing(cause);
    }

    private void assignInteger(EventField field, long integer) {
        for (Key key : field.keys()) {
            key.setLong(integer);
        }
        if (field.eventTime()) {
            event.setEventTimeMs(integer);
        }
    }

    private void assignField(EventField field, Token token, byte[] content, int offset, int length) {
        if (token == Token.DECIMAL) {
            field.markKeysMissing(MissingKeyCause.WRONG_TYPE);
        } else if (length > Key.MAX_CONTENT_BYTES) {
            field.markKeysMissing(MissingKeyCause.TOO_LONG);
        } else {
            for (Key key : field.keys()) {
                key.setString(content, offset, length);
            }
        }
        if (field.eventTime()) {
            event.setEventTimeMs(timeParser.parseTime(content, offset, length));
        }
    }

    @Override
    public @Nullable Key getReadableId() {
        if (!bindings[0].field.id()) {
            return null;
        }
        try {
            for (int index = 0; index < event.getIdParts().length; index++) {
                convertField(bindings[index]);
            }
            return event.getId();
        } catch (MalformedDataException e) {
            return null;
        }
    }
}
