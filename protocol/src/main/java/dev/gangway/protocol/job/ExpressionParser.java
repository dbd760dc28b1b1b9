package dev.gangway.protocol.job;

import dev.gangway.protocol.job.Expression.Kind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.BooleanValue;
import net.sf.jsqlparser.expression.DoubleValue;
import net.sf.jsqlparser.expression.ExtractExpression;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.NullValue;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.StringValue;
import net.sf.jsqlparser.expression.operators.conditional.AndExpression;
import net.sf.jsqlparser.expression.operators.conditional.OrExpression;
import net.sf.jsqlparser.expression.operators.relational.Between;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.expression.operators.relational.LikeExpression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.CCJSqlParserConstants;
import net.sf.jsqlparser.parser.CCJSqlParserUtil;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.parser.StringProvider;
import net.sf.jsqlparser.parser.Token;
import net.sf.jsqlparser.parser.TokenMgrException;
import net.sf.jsqlparser.schema.Column;

/** Parses a SQL condition or value with JSqlParser, and converts the supported subset to an {@link Expression}. */
public final class ExpressionParser {
    private static final int MAX_LENGTH = 4096;
    private static final int MAX_PARENTHESIS_DEPTH = 32;
    private static final String SYNTAX =
            "an expression has fields, numbers, 'strings', TRUE, FALSE, + - * / %, = <> < <= > >=,"
                    + " IN, BETWEEN, LIKE, IS NULL, NOT, AND, OR, parentheses, SUBSTRING, FLOOR, ROUND, ABS, NULLIF, HOUR, DAY and MONTH";

    private ExpressionParser() {}

    /** Throws {@link IllegalArgumentException} with the cause. */
    public static Expression parseCondition(String text) {
        return parseText(text, ExpressionParser::convertCondition);
    }

    /** Throws {@link IllegalArgumentException} with the cause. */
    public static Expression parseValue(String text) {
        return parseText(text, ExpressionParser::convertValue);
    }

    private static Expression parseText(String text, Function<Object, Expression> converter) {
        if (text.isBlank() || text.length() > MAX_LENGTH) {
            throw new IllegalArgumentException("expected an expression of 1 to " + MAX_LENGTH + " characters");
        }
        // The parser's time grows steeply with the depth.
        if (CCJSqlParserUtil.getNestingDepth(text) > MAX_PARENTHESIS_DEPTH) {
            throw new IllegalArgumentException("the expression is nested too deeply");
        }
        CCJSqlParser parser = new CCJSqlParser(new StringProvider(text));
        Token firstToken = parser.token;
        try {
            Object root = parser.Expression();
            Token next = parser.getNextToken();
            if (next.kind != CCJSqlParserConstants.EOF) {
                throw new IllegalArgumentException("unexpected '" + next.image + "'; " + SYNTAX);
            }
            refuseDroppedTokens(firstToken);
            return converter.apply(root);
        } catch (ParseException | TokenMgrException e) {
            throw new IllegalArgumentException(
                    "invalid syntax after column " + parser.token.endColumn + "; " + SYNTAX
                            + ". A field whose name is a SQL keyword needs backticks, and an expression with a comma needs"
                            + " YAML quotes inside [...] or {...}",
                    e);
        } catch (StackOverflowError e) {
            throw new IllegalArgumentException("the expression is nested too deeply", e);
        }
    }

    /** The parser drops Oracle's {@code PRIOR} and {@code (+)}, and the rest of a line after {@code //}. */
    private static void refuseDroppedTokens(Token firstToken) {
        for (Token previous = firstToken; previous.next != null; previous = previous.next) {
            Token token = previous.next;
            String nextText = token.next == null ? "" : token.next.image;
            if (token.kind == CCJSqlParserConstants.K_PRIOR) {
                throw new IllegalArgumentException(
                        "the operator PRIOR is not supported; a field of that name needs backticks");
            }
            if ((previous.image + token.image + nextText).equals("(+)")) {
                throw createFailure("(+)");
            }
            for (Token comment = token.specialToken; comment != null; comment = comment.specialToken) {
                if (comment.image.startsWith("//")) {
                    throw createFailure("//");
                }
            }
        }
    }

    private static Expression convertCondition(Object node) {
        if (node instanceof ParenthesedExpressionList<?> list && list.size() == 1) {
            return convertCondition(list.get(0));
        } else if (node instanceof AndExpression and) {
            return joinConditions(Kind.AND, and);
        } else if (node instanceof OrExpression or) {
            return joinConditions(Kind.OR, or);
        } else if (node instanceof NotExpression not) {
            return negateIf(true, convertCondition(not.getExpression()));
        } else if (node instanceof IsNullExpression test) {
            return negateIf(
                    test.isNot() || test.isUseNotNull(),
                    Expression.createOperation(Kind.IS_NULL, convertValue(test.getLeftExpression())));
        } else if (node instanceof InExpression in
                && in.getRightExpression() instanceof ParenthesedExpressionList<?> list
                && !list.isEmpty()) {
            List<Expression> alternatives = new ArrayList<>();
            list.forEach(element -> alternatives.add(compareValues(Kind.EQUAL, in.getLeftExpression(), element)));
            return negateIf(
                    in.isNot(),
                    list.size() == 1 ? alternatives.get(0) : new Expression(Kind.OR, "", List.copyOf(alternatives)));
        } else if (node instanceof Between range && !range.isUsingSymmetric()) {
            return negateIf(
                    !range.isNot(),
                    Expression.createOperation(
                            Kind.OR,
                            compareValues(Kind.LESS, range.getLeftExpression(), range.getBetweenExpressionStart()),
                            compareValues(Kind.LESS, range.getBetweenExpressionEnd(), range.getLeftExpression())));
        } else if (node instanceof LikeExpression like) {
            return negateIf(like.isNot(), convertLike(like));
        } else if (node instanceof BinaryExpression comparison) {
            return convertComparison(comparison);
        } else if (node instanceof Column) {
            return compareValues(Kind.EQUAL, node, new BooleanValue(true));
        }
        throw createFailure(node);
    }

    private static Expression convertLike(LikeExpression like) {
        if (like.getLikeKeyWord() != LikeExpression.KeyWord.LIKE || like.isUseBinary()) {
            throw createFailure(like);
        }
        return new Expression(
                Kind.LIKE,
                "",
                Stream.concat(
                                Stream.of(like.getLeftExpression(), like.getRightExpression()),
                                Stream.ofNullable(like.getEscape()))
                        .map(ExpressionParser::convertValue)
                        .toList());
    }

    /** A chain of one operator becomes one node, so that its length does not count as depth. */
    private static Expression joinConditions(Kind kind, BinaryExpression node) {
        return new Expression(
                kind,
                "",
                Stream.of(node.getLeftExpression(), node.getRightExpression())
                        .map(ExpressionParser::convertCondition)
                        .flatMap(operand -> operand.kind() == kind ? operand.operands().stream() : Stream.of(operand))
                        .toList());
    }

    private static Expression convertComparison(BinaryExpression node) {
        Object left = node.getLeftExpression();
        Object right = node.getRightExpression();
        return switch (node.getStringExpression()) {
            case "=" -> compareValues(Kind.EQUAL, left, right);
            case "<>", "!=" -> negateIf(true, compareValues(Kind.EQUAL, left, right));
            case "<" -> compareValues(Kind.LESS, left, right);
            case ">" -> compareValues(Kind.LESS, right, left);
            case ">=" -> negateIf(true, compareValues(Kind.LESS, left, right));
            case "<=" -> negateIf(true, compareValues(Kind.LESS, right, left));
            default -> throw createFailure(node);
        };
    }

    private static Expression compareValues(Kind kind, Object left, Object right) {
        return Expression.createOperation(kind, convertValue(left), convertValue(right));
    }

    private static Expression negateIf(boolean negates, Expression condition) {
        return negates ? Expression.createOperation(Kind.NOT, condition) : condition;
    }

    private static Expression convertValue(Object node) {
        if (node instanceof ParenthesedExpressionList<?> list && list.size() == 1) {
            return convertValue(list.get(0));
        } else if (node instanceof Column column && column.getArrayConstructor() == null) {
            return convertField(column.getFullyQualifiedName());
        } else if (node instanceof LongValue || node instanceof DoubleValue) {
            return Expression.createLeaf(Kind.NUMBER, new BigDecimal(node.toString()).toString());
        } else if (node instanceof StringValue string && string.getPrefix() == null) {
            return Expression.createLeaf(Kind.STRING, string.getValue().replace("''", "'"));
        } else if (node instanceof BooleanValue flag) {
            return Expression.createLeaf(Kind.STRING, Boolean.toString(flag.getValue()));
        } else if (node instanceof NullValue) {
            throw new IllegalArgumentException("a comparison with NULL is never true; use IS NULL");
        } else if (node instanceof SignedExpression signed && signed.getSign() == '-') {
            return Expression.createOperation(
                    Kind.SUBTRACT, Expression.createLeaf(Kind.NUMBER, "0"), convertValue(signed.getExpression()));
        } else if (node instanceof net.sf.jsqlparser.expression.Function call) {
            return convertCall(call);
        } else if (node instanceof ExtractExpression extract
                && findFunction(extract.getName(), node).readsTime()) {
            return Expression.createOperation(
                    findFunction(extract.getName(), node), convertValue(extract.getExpression()));
        } else if (node instanceof BinaryExpression operation) {
            Kind kind =
                    switch (operation.getStringExpression()) {
                        case "+" -> Kind.ADD;
                        case "-" -> Kind.SUBTRACT;
                        case "*" -> Kind.MULTIPLY;
                        case "/" -> Kind.DIVIDE;
                        case "%" -> Kind.REMAINDER;
                        default -> throw createFailure(node);
                    };
            return Expression.createOperation(
                    kind, convertValue(operation.getLeftExpression()), convertValue(operation.getRightExpression()));
        }
        throw createFailure(node);
    }

    /** Comparing the call's text with its arguments refuses every other clause, such as {@code DISTINCT} or {@code ORDER BY}. */
    private static Expression convertCall(net.sf.jsqlparser.expression.Function call) {
        Kind kind = findFunction(call.getName(), call);
        List<?> arguments = call.getNamedParameters() != null ? call.getNamedParameters() : call.getParameters();
        if (arguments == null) {
            throw createFailure(call);
        }
        String expectedText = call.getNamedParameters() == null
                ? arguments.toString()
                : arguments.get(0) + " FROM "
                        + arguments.stream().skip(1).map(Object::toString).collect(Collectors.joining(" FOR "));
        if (!call.toString().equalsIgnoreCase(call.getName() + "(" + expectedText + ")")) {
            throw createFailure(call);
        }
        return new Expression(
                kind, "", arguments.stream().map(ExpressionParser::convertValue).toList());
    }

    private static Kind findFunction(String name, Object node) {
        if (Arrays.stream(WindowRules.Function.values())
                .anyMatch(function -> function.name().equalsIgnoreCase(name))) {
            throw new IllegalArgumentException(
                    "'" + node + "' belongs in aggregates; having reads an aggregate as NAME_SIZE, such as spent_60s");
        }
        return Arrays.stream(Kind.values())
                .filter(kind -> kind.isFunction()
                        && kind.name().equalsIgnoreCase(name.replaceFirst("(?i)^SUBSTR$", "SUBSTRING")))
                .findFirst()
                .orElseThrow(() -> createFailure(node));
    }

    private static Expression convertField(String name) {
        if (name.contains("\"")) {
            // In SQL this is a field, so a string in double quotes would silently match nothing.
            throw new IllegalArgumentException(
                    name + " is ambiguous; write a string in single quotes, or a field in backticks");
        }
        if (name.matches("(?s)[0-9].*")) {
            // In SQL 10_000 and 10k are fields, which would silently match nothing.
            throw new IllegalArgumentException(
                    name + " is ambiguous; write a number with digits and a point only, or a field in backticks");
        }
        return Expression.createLeaf(Kind.FIELD, name.replace("`", ""));
    }

    private static IllegalArgumentException createFailure(Object node) {
        return new IllegalArgumentException("'" + node + "' is not supported here; " + SYNTAX);
    }
}
