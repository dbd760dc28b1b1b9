package dev.gangway.operators.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import dev.gangway.operators.format.JsonScanner.Token;
import dev.gangway.protocol.job.JobSpec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes one JSON object. Unknown members are validated and ignored; of two with one name, the last counts. */
final class JsonEventDecoder implements EventDecoder {
    private static final JsonFactory JSON = new JsonFactory();
    private static final Token[] TOKENS = Token.values();
    private static final int MISSING = -1;

    /** A field of the job, and where its value lies in the current record. */
    private static final class Member {
        final EventField field;
        final byte[] name;

        /** The ordinal of its {@link Token}, or {@link #MISSING}. Storing a reference would need a write barrier. */
        int tokenOrdinal;

        int start;
        int end;

        Member(EventField field) {
            this.field = field;
            name = field.name().getBytes(UTF_8);
        }
    }

    private final DecodedEvent event;
    private final Member[] members;
    private final JsonScanner scanner = new JsonScanner();
    private final TimeParser timeParser;
    private final boolean legacyRules;
    private byte[] text = new byte[0];

    JsonEventDecoder(JobSpec job) {
        legacyRules = job.source().decoding().legacyRules();
        timeParser = new TimeParser(legacyRules);
        event = new DecodedEvent(job.windows().size());
        members = EventField.bindFields(job, event).stream().map(Member::new).toArray(Member[]::new);
    }

    @Override
    public DecodedEvent decodeValue(byte[] value, int offset, int length) {
        // Avoids the write barrier, as in ByteReader.wrap.
        if (text != value) {
            text = value;
        }
        for (Member member : members) {
            member.tokenOrdinal = MISSING;
        }
        scanner.wrapText(value, offset, length);
        scanObject();
        for (Member member : members) {
            try {
                convertMember(member);
            } catch (MalformedDataException e) {
                throw EventField.describeFailure(member.field.name(), e);
            }
        }
        return event;
    }

    private void scanObject() {
        if (!scanner.consumeIfPresent('{')
                && (legacyRules || !scanner.consumeByteOrderMark() || !scanner.consumeIfPresent('{'))) {
            throw new MalformedDataException("value is not a JSON object");
        }
        if (!scanner.consumeIfPresent('}')) {
            do {
                Member member = findMember(scanner.scanName());
                if (member == null) {
                    scanner.scanValue(1);
                } else {
                    scanMember(member);
                }
            } while (scanner.consumeSeparator('}'));
        }
        if (!scanner.isAtEnd()) {
            throw new MalformedDataException("trailing bytes after the JSON object");
        }
    }

    @SuppressWarnings("EnumOrdinal")
    private void scanMember(Member member) {
        try {
            Token token = scanner.scanValue(1);
            // A number at the very end of a truncated value may have lost digits.
            member.tokenOrdinal = token == Token.INTEGER && scanner.isAtEnd() ? MISSING : token.ordinal();
            member.start = scanner.getTokenStart();
            member.end = scanner.getTokenEnd();
        } catch (MalformedDataException e) {
            throw EventField.describeFailure(member.field.name(), e);
        }
    }

    private @Nullable Member findMember(Token nameToken) {
        int start = scanner.getTokenStart();
        int end = scanner.getTokenEnd();
        if (nameToken == Token.STRING) {
            return findMember(text, start, end);
        }
        byte[] name = unescapeString(start, end);
        return name == null ? null : findMember(name, 0, name.length);
    }

    private @Nullable Member findMember(byte[] name, int start, int end) {
        for (Member member : members) {
            if (member.name.length == end - start && Arrays.equals(name, start, end, member.name, 0, end - start)) {
                return member;
            }
        }
        return null;
    }

    private void convertMember(Member member) {
        EventField field = member.field;
        Token token = member.tokenOrdinal == MISSING ? null : TOKENS[member.tokenOrdinal];
        if (token == null || token == Token.NULL) {
            rejectValue(field, token == null ? MissingKeyCause.ABSENT : MissingKeyCause.NULL);
        } else if (token == Token.OTHER) {
            if (field.eventTime()) {
                throw new MalformedDataException("expected a number or a string");
            }
            field.markKeysMissing(MissingKeyCause.WRONG_TYPE);
        } else if (token != Token.ESCAPED_STRING) {
            assignField(field, token, text, member.start, member.end - member.start);
        } else {
            byte[] content = unescapeString(member.start, member.end);
            if (content == null) {
                rejectValue(field, MissingKeyCause.UNPAIRED_SURROGATE);
            } else {
                assignField(field, token, content, 0, content.length);
            }
        }
    }

    private static void rejectValue(EventField field, MissingKeyCause cause) {
        if (field.isRequired()) {
            throw new MalformedDataException(cause.getDetail());
        }
        field.markKeysMissing(cause);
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

    /** The UTF-8 content of a validated string, or null if it has an unpaired surrogate, which UTF-8 cannot encode. */
    private byte @Nullable [] unescapeString(int start, int end) {
        try (JsonParser parser = JSON.createParser(text, start - 1, end - start + 2)) {
            parser.nextToken();
            ByteBuffer content = UTF_8.newEncoder().encode(CharBuffer.wrap(parser.getText()));
            byte[] bytes = new byte[content.remaining()];
            content.get(bytes);
            return bytes;
        } catch (IOException e) {
            return null;
        }
    }

    @Override
    public @Nullable Key getReadableId() {
        if (!members[0].field.id()) {
            return null;
        }
        try {
            convertMember(members[0]);
            return event.getId();
        } catch (MalformedDataException e) {
            return null;
        }
    }
}
