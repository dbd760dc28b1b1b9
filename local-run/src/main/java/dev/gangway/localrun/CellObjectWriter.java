package dev.gangway.localrun;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.json.JsonText;
import dev.gangway.operators.format.value.KeyText;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes the cells of a CSV row as a JSON object. A cell is a string, unless it is an integer that a double holds, or has a literal. */
final class CellObjectWriter {
    /** A column, or else an object with {@code children}. {@code prefix} starts with a comma. */
    private record Member(byte[] prefix, int columnIndex, List<Member> children) {}

    private static final int NO_COLUMN = -1;

    private final List<Member> members = new ArrayList<>();
    private final ByteWriter json = new ByteWriter(256);

    /** For each column, the start and the end offset of its cell. The start is -1 for an absent cell. */
    private final int[] bounds;

    private final @Nullable String[] literals;

    /** A column without a name is ignored. With {@code nestsColumns}, dots in a name separate nested objects. */
    CellObjectWriter(List<String> fields, boolean nestsColumns) {
        bounds = new int[2 * fields.size()];
        literals = new String[fields.size()];
        Map<List<String>, Member> objectsByPath = new HashMap<>();
        for (int index = 0; index < fields.size(); index++) {
            List<String> path = nestsColumns ? List.of(fields.get(index).split("\\.", -1)) : List.of(fields.get(index));
            List<Member> siblings = members;
            for (int depth = 0; depth < path.size() - 1; depth++) {
                Member object = createMember(path.get(depth), NO_COLUMN);
                Member earlier = objectsByPath.putIfAbsent(path.subList(0, depth + 1), object);
                if (earlier == null) {
                    siblings.add(object);
                }
                siblings = (earlier == null ? object : earlier).children;
            }
            if (!fields.get(index).isEmpty()) {
                siblings.add(createMember(path.get(path.size() - 1), index));
            }
        }
    }

    private static Member createMember(String name, int columnIndex) {
        return new Member(JsonText.encodeFieldPrefix(',', name), columnIndex, new ArrayList<>());
    }

    /** Makes all cells absent. */
    void startRow() {
        Arrays.fill(bounds, -1);
    }

    void setCell(int columnIndex, int start, int end) {
        bounds[2 * columnIndex] = start;
        bounds[2 * columnIndex + 1] = end;
        literals[columnIndex] = null;
    }

    /** Follows {@link #setCell}. {@code literal} is a JSON scalar in ASCII. */
    void setLiteral(int columnIndex, String literal) {
        literals[columnIndex] = literal;
    }

    /** Returns the object in a buffer that the next call overwrites. */
    ByteWriter finishRow(byte[] text) {
        json.clear();
        if (!writeObject(members, text)) {
            json.writeByte('{');
            json.writeByte('}');
        }
        return json;
    }

    /** Writes nothing and returns false if all members are absent. */
    private boolean writeObject(List<Member> objectMembers, byte[] text) {
        int objectStart = json.getLength();
        for (int index = 0; index < objectMembers.size(); index++) {
            Member member = objectMembers.get(index);
            int memberStart = json.getLength();
            json.writeBytes(member.prefix);
            if (!(member.columnIndex == NO_COLUMN
                    ? writeObject(member.children, text)
                    : writeCell(member.columnIndex, text))) {
                json.truncate(memberStart);
            }
        }
        if (json.getLength() == objectStart) {
            return false;
        }
        json.getArray()[objectStart] = '{';
        json.writeByte('}');
        return true;
    }

    private boolean writeCell(int columnIndex, byte[] text) {
        int start = bounds[2 * columnIndex];
        int end = bounds[2 * columnIndex + 1];
        if (start < 0) {
            return false;
        }
        String literal = literals[columnIndex];
        if (literal != null) {
            json.writeBytes(literal.getBytes(StandardCharsets.US_ASCII));
        } else if (JsonText.isSafeInteger(KeyText.parseCanonicalDecimal(text, start, end - start))) {
            json.writeBytes(text, start, end - start);
        } else {
            JsonText.writeString(text, start, end, json);
        }
        return true;
    }
}
