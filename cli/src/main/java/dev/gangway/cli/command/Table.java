package dev.gangway.cli.command;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Left-aligned columns of text. */
public final class Table {
    private static final int COLUMN_GAP = 2;

    private final List<List<String>> rows = new ArrayList<>();

    /** Without {@code headers} the table has no header row. */
    public Table(String... headers) {
        if (headers.length > 0) {
            rows.add(List.of(headers));
        }
    }

    /** A null or empty cell is shown as a hyphen, and a control character as a space. */
    public Table addRow(@Nullable Object... cells) {
        rows.add(Arrays.stream(cells).map(Table::formatCell).toList());
        return this;
    }

    @Override
    public String toString() {
        int[] widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
        for (List<String> row : rows) {
            for (int column = 0; column < row.size(); column++) {
                widths[column] = Math.max(widths[column], row.get(column).length());
            }
        }
        return rows.stream().map(row -> formatRow(row, widths)).collect(Collectors.joining("\n"));
    }

    private static String formatRow(List<String> row, int[] widths) {
        StringBuilder line = new StringBuilder();
        for (int column = 0; column < row.size(); column++) {
            String cell = row.get(column);
            line.append(cell).append(" ".repeat(widths[column] - cell.length() + COLUMN_GAP));
        }
        return line.toString().stripTrailing();
    }

    private static String formatCell(@Nullable Object cell) {
        String text = cell == null ? "" : cell.toString();
        return text.isEmpty() ? "-" : text.replaceAll("\\p{Cc}", " ");
    }
}
