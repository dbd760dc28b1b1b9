package dev.gangway.operators.expression;

import dev.gangway.operators.format.value.FieldValue;

/**
 * Compares a number with a previous value that is text. The result is never unknown, since no exception could report that: it depends on
 * two events.
 */
final class TextResultOrder {
    private final boolean comparesKeys;
    private final TextConversions conversions = new TextConversions();

    /** With {@code comparesKeys}, an integer equals only its own digits, so 2134 differs from 02134. */
    TextResultOrder(boolean comparesKeys) {
        this.comparesKeys = comparesKeys;
    }

    boolean appliesTo(FieldValue number, FieldValue text) {
        return number.getType() == FieldValue.Type.NUMBER && text.getType() == FieldValue.Type.STRING;
    }

    /** Beside a text that is no number, an integer is its digits, and any other number is less. */
    int compareValues(FieldValue number, FieldValue text) {
        FieldValue digits = conversions.formatInteger(number);
        if (!(comparesKeys && digits != null) && text.parseNumber()) {
            return number.getNumber().compareWith(text.getNumber());
        }
        return digits == null ? -1 : digits.compareStrings(text);
    }
}
