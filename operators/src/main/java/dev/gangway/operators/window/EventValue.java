package dev.gangway.operators.window;

import dev.gangway.operators.event.EventProblems;
import dev.gangway.operators.expression.UnusableValues;
import dev.gangway.operators.expression.ValueExpression;
import dev.gangway.operators.format.encoder.ExceptionRows.Reason;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.FieldValue;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.format.value.MissingKeyCause;
import dev.gangway.operators.format.value.RuleFields;
import dev.gangway.protocol.job.Expression;
import dev.gangway.protocol.job.OperandTypes;

/** A field or an expression that a stage reads as a part of its key, or for an aggregate. It reports what it cannot use. */
final class EventValue {
    static final Key NO_KEY = new Key().setMissing(MissingKeyCause.ABSENT);

    private final String fieldNames;
    private final String subject;
    /** Empty for a field. */
    private final String causePrefix;
    /** The index of the event's rule key, or -1 for an expression. */
    private final int keyIndex;

    private final ValueExpression expression;
    private final Key computedKey = new Key();

    /** {@code subject} names the value's use in an exception, as in "key bin". */
    EventValue(Expression value, String subject, RuleFields fields, OperandTypes types) {
        boolean isField = value.kind() == Expression.Kind.FIELD;
        this.subject = subject;
        fieldNames = UnusableValues.describeFields(value);
        causePrefix = isField ? "" : subject + ": ";
        keyIndex = isField ? fields.keyPaths().indexOf(value.text()) : -1;
        expression = new ValueExpression(value, fields.valuePaths(), types);
    }

    /** Returns {@link #NO_KEY} for a value that is null or no key. A null is a problem only for {@link Reason#MISSING_KEY}. */
    Key readKey(DecodedEvent event, Reason reason, EventProblems problems) {
        Key key = keyIndex >= 0 ? event.getRuleKey(keyIndex) : convertValue(evaluateValue(event, reason, problems));
        if (!key.isMissing()) {
            return key;
        }
        boolean isReported = keyIndex < 0 && expression.getUnusableValues().getCount() > 0;
        if (!key.getMissingCause().isNull() || (reason == Reason.MISSING_KEY && !isReported)) {
            problems.addProblem(
                    reason, fieldNames, causePrefix + key.getMissingCause().getDetail());
        }
        return NO_KEY;
    }

    private Key convertValue(FieldValue value) {
        if (value.getType() == FieldValue.Type.NULL) {
            return computedKey.setMissing(MissingKeyCause.NULL);
        } else if (value.getType() == FieldValue.Type.NUMBER) {
            long integer = value.toUnscaled(0);
            return integer == FieldValue.NO_NUMBER
                    ? computedKey.setMissing(MissingKeyCause.NO_LONG)
                    : computedKey.setLong(integer);
        }
        int length = value.getTextEnd() - value.getTextStart();
        return length > Key.MAX_CONTENT_BYTES
                ? computedKey.setMissing(MissingKeyCause.TOO_LONG)
                : computedKey.setString(value.getText(), value.getTextStart(), length);
    }

    /** Returns the number times {@code 10^scale}, or {@link FieldValue#NO_NUMBER}. */
    long readNumber(DecodedEvent event, int scale, EventProblems problems) {
        FieldValue value = evaluateValue(event, Reason.INVALID_VALUE, problems);
        long number = value.parseNumber() ? value.toUnscaled(scale) : FieldValue.NO_NUMBER;
        if (number == FieldValue.NO_NUMBER && value.getType() != FieldValue.Type.NULL) {
            problems.addProblem(Reason.INVALID_VALUE, fieldNames, causePrefix + describeProblem(value, scale));
        }
        return number;
    }

    private static String describeProblem(FieldValue value, int scale) {
        if (!value.parseNumber()) {
            return "expected a number";
        }
        return value.getNumber().findUnscaled(scale) == null
                ? "the number has more decimal places than scale=" + scale
                : "the number exceeds 64 bits at scale=" + scale;
    }

    private FieldValue evaluateValue(DecodedEvent event, Reason reason, EventProblems problems) {
        FieldValue value = expression.evaluateValue(event.getValues());
        reportValues(expression.getUnusableValues(), reason, subject, problems);
        return value;
    }

    static void reportValues(UnusableValues values, Reason reason, String subject, EventProblems problems) {
        for (int index = 0; index < values.getCount(); index++) {
            problems.addProblem(
                    reason,
                    values.getValue(index).field(),
                    subject + " " + values.getValue(index).cause());
        }
    }
}
