package dev.gangway.cli.run;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds a CSV key column that spells one integer in two ways, such as 1001 and 1001.0, which would be two keys. */
final class KeySpellings {
    private static final Pattern INTEGER =
            Pattern.compile("\\+?(-?(?:[1-9][0-9]{0,2}(?:[, '\\h][0-9]{3})+|[0-9]+))(?:[.,]0*)?");

    private record Spelling(String text, long line) {}

    private final Map<String, Spelling> spellingsByDigits = new HashMap<>();
    private final String field;

    KeySpellings(String field) {
        this.field = field;
    }

    void checkCell(String cell, long line) {
        Matcher integer = INTEGER.matcher(cell);
        if (!integer.matches()) {
            return;
        }
        String digits = integer.group(1).equals(cell) && cell.chars().allMatch(Character::isDigit)
                ? cell
                : integer.group(1).replaceAll("[^0-9-]", "");
        Spelling first = spellingsByDigits.putIfAbsent(digits, new Spelling(cell, line));
        if (first != null && !first.text().equals(cell)) {
            throw new InputFileException("line " + line + ": field " + field + ": the number is that of line "
                    + first.line() + " in another spelling, such as 1001.0 for 1001; export the column in one format");
        }
    }
}
