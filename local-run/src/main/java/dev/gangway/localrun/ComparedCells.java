package dev.gangway.localrun;

import dev.gangway.localrun.ColumnUses.Comparison;
import dev.gangway.localrun.ColumnUses.Use;
import dev.gangway.operators.format.json.JsonText;
import dev.gangway.protocol.job.Expression;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives the cells of a CSV row the JSON types that the conditions of a job without a schema need.
 *
 * <p>A numeric cell is a string if a condition compares it with text, and otherwise a number. If the result of a
 * comparison could still differ from that of the same data as JSON, the row is refused. An Avro string keeps its
 * type, and is refused only if it has digits and is compared as a number that it is not.
 */
final class ComparedCells {
    private static final String NUMBER_PROBLEM =
            "compares it as a number; export it as in -1250.75, without separators, plus sign or unit";

    private static final Pattern JSON_NUMBER = Pattern.compile("-?(0|[1-9][0-9]*)(\\.[0-9]+)?([eE][+-]?[0-9]{1,3})?");
    private static final Pattern INTEGER_KEY = Pattern.compile("0|-?[1-9][0-9]{0,17}");

    /** A number with separators, a currency or another sign, as spreadsheets display it. */
    private static final Pattern FORMATTED_NUMBER =
            Pattern.compile("[-+(\\p{Sc}\\h]*+[0-9.,'\\h]*[0-9][-)%\\p{Sc}\\h]*");

    /** The groups are a word, a numeric part and a word. */
    private static final Pattern QUANTITY = Pattern.compile("(\\p{L}++\\.?+|)(\\P{L}++)(\\p{L}++\\.?+|)");

    private static final Pattern UNIT_SEPARATOR = Pattern.compile("^[\\h\\p{Sc}]|\\h$");
    private static final Set<String> CURRENCY_CODES = Currency.getAvailableCurrencies().stream()
            .map(Currency::getCurrencyCode)
            .collect(Collectors.toUnmodifiableSet());

    private final List<CsvFormat.Column> columns;
    private final CellObjectWriter object;
    private final ColumnNotations notations;
    private final Map<String, Integer> indexesByField = new HashMap<>();

    /** Null for a cell that is absent, or that no rule reads. */
    private final @Nullable String[] cells;

    ComparedCells(List<CsvFormat.Column> columns, CellObjectWriter object, ColumnNotations notations) {
        this.notations = notations;
        this.columns = columns;
        this.object = object;
        cells = new String[columns.size()];
        for (int index = 0; index < cells.length; index++) {
            indexesByField.put(columns.get(index).field(), index);
        }
    }

    void addCell(int columnIndex, String cell) {
        cells[columnIndex] = cell;
    }

    /** Sets the types of the added cells in {@code object}. Throws {@link InputFileException}. */
    void convertCells(long line) {
        for (int index = 0; index < cells.length; index++) {
            String cell = cells[index];
            String problem = cell == null || columns.get(index).isTime() ? null : convertCell(line, index, cell);
            if (problem != null) {
                throw InputFileException.createForLine(
                        line, "field " + columns.get(index).field() + ": a condition " + problem);
            }
        }
    }

    /** Makes all cells absent. */
    void startRow() {
        Arrays.fill(cells, null);
    }

    /** Returns what a condition would misread, or null. */
    private @Nullable String convertCell(long line, int index, String cell) {
        ColumnUses uses = columns.get(index).uses();
        if (columns.get(index).isAvroString()) {
            return isUnreadableNumber(uses, cell) ? NUMBER_PROBLEM : null;
        }
        boolean isNamed = uses.isComparedWith(cell);
        if (!isNamed
                && (uses.hasUse(Use.BOOLEAN) || uses.hasUse(Use.PAIRED))
                && !columns.get(index).isExact()
                && (cell.equalsIgnoreCase("true") || cell.equalsIgnoreCase("false"))) {
            object.setLiteral(index, cell.toLowerCase(Locale.ROOT));
            return null;
        } else if (!isNamed && uses.hasUse(Use.BOOLEAN) && !uses.hasUse(Use.TEXT)) {
            return "tests it as a boolean; export true or false";
        }
        boolean isNumeric = Expression.isNumber(cell);
        boolean isNumber = isNumeric && hasNumberType(index);
        if (isNumber) {
            object.setLiteral(index, cell);
        } else if (isNumeric && isComparedWithText(uses)) {
            object.setLiteral(index, '"' + cell + '"');
        }
        if (uses.hasUse(Use.ORDERED_BY_TEXT_RESULT) && isNumeric && !isSafeInteger(cell)) {
            return "orders it against a previous value that is text; set the aggregate's scale to compare numbers,"
                    + " or use JSON Lines or an Avro schema to compare text";
        }
        boolean isMisread = isUnreadableNumber(uses, cell);
        for (Comparison comparison : uses.getComparisons()) {
            String operand = findOperand(comparison);
            if (operand == null || operand.equals(cell)) {
                continue;
            }
            boolean areNumeric = isNumeric && Expression.isNumber(operand);
            if (comparison.isOrdered()) {
                boolean comparesNumbers = areNumeric && (isNumber || hasNumberType(findColumnIndex(comparison)));
                boolean comparesText = !comparesNumbers && !uses.isEquatedWith(cell);
                // As text, a word such as n/a is above every number.
                boolean ordersWord = comparesText
                        && Expression.isNumber(operand)
                        && cell.chars().noneMatch(Character::isDigit);
                if (ordersWord && !comparison.isField()) {
                    notations.addOrderedWord(line, index);
                }
                isMisread |= (ordersWord && comparison.isField())
                        || (comparesText && isMisordered(cell, operand, comparison));
            } else if ((comparison.isField() || !isNamed) && isOtherSpelling(cell, operand, areNumeric)) {
                return "compares it with another spelling of its number, such as 17.10 with 17.1; write a - b = 0"
                        + " to compare numbers, or use JSON Lines or an Avro schema to compare text";
            }
        }
        return isMisread ? NUMBER_PROBLEM : null;
    }

    /** Whether {@link CellObjectWriter} writes {@code cell} as a number by itself. */
    private static boolean isSafeInteger(String cell) {
        return INTEGER_KEY.matcher(cell).matches() && JsonText.isSafeInteger(Long.parseLong(cell));
    }

    private static boolean isOtherSpelling(String cell, String operand, boolean areNumeric) {
        return areNumeric
                ? compareNumbers(cell, operand) == 0
                        && JSON_NUMBER.matcher(cell).matches()
                : ColumnNotations.isGroupedInteger(cell)
                        && cell.replaceAll("[,']", "").equals(operand);
    }

    private static boolean isUnreadableNumber(ColumnUses uses, String cell) {
        return uses.hasUse(Use.NUMBER)
                && !Expression.isNumber(cell)
                && !uses.isComparedWith(cell)
                && cell.chars().anyMatch(Character::isDigit);
    }

    /** Whether a comparison needs the cell as a JSON number, and none as a string. A key cannot have a fraction. */
    private boolean hasNumberType(int index) {
        String cell = index < 0 ? null : cells[index];
        if (cell == null) {
            return false;
        }
        CsvFormat.Column column = columns.get(index);
        return (column.uses().hasUse(Use.ORDERED) || column.uses().hasUse(Use.PAIRED))
                && (column.isExact() ? INTEGER_KEY : JSON_NUMBER).matcher(cell).matches()
                && !isComparedWithText(column.uses());
    }

    /** A comparison of a number with other text is unknown. */
    private boolean isComparedWithText(ColumnUses uses) {
        for (Comparison comparison : uses.getComparisons()) {
            String operand = findOperand(comparison);
            if (operand != null && !Expression.isNumber(operand)) {
                return true;
            }
        }
        return uses.hasUse(Use.EQUATED_WITH_SUBSTRING);
    }

    private @Nullable String findOperand(Comparison comparison) {
        if (!comparison.isField()) {
            return comparison.operand();
        }
        int index = findColumnIndex(comparison);
        return index < 0 ? null : cells[index];
    }

    /** Returns -1 if the operand is not a column. */
    private int findColumnIndex(Comparison comparison) {
        return comparison.isField() ? indexesByField.getOrDefault(comparison.operand(), -1) : -1;
    }

    /** Whether {@code cell} is an amount for which {@code comparison} may have another result as text than as a number. */
    private static boolean isMisordered(String cell, String operand, Comparison comparison) {
        String amount = removeUnit(cell);
        if (!Expression.isNumber(amount)) {
            return FORMATTED_NUMBER.matcher(amount).matches();
        }
        String otherAmount = removeUnit(operand);
        return Expression.isNumber(otherAmount)
                && comparison.isSatisfiedBy(cell.compareTo(operand))
                        != comparison.isSatisfiedBy(compareNumbers(amount, otherAmount));
    }

    /** A unit is a currency code, or one word that a space or a currency symbol separates from the number. */
    private static String removeUnit(String text) {
        Matcher quantity = QUANTITY.matcher(text);
        boolean hasUnit = quantity.matches()
                && quantity.group(1).isEmpty() != quantity.group(3).isEmpty()
                && (CURRENCY_CODES.contains(quantity.group(1) + quantity.group(3))
                        || UNIT_SEPARATOR.matcher(quantity.group(2)).find());
        return hasUnit ? UNIT_SEPARATOR.matcher(quantity.group(2)).replaceAll("") : text;
    }

    private static int compareNumbers(String first, String second) {
        return new BigDecimal(first).compareTo(new BigDecimal(second));
    }
}
