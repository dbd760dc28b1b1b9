package dev.gangway.operators.expression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.decoder.EventDecoder;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.RuleFields;
import dev.gangway.operators.pipeline.Jobs;
import dev.gangway.protocol.job.Expression;
import dev.gangway.protocol.job.ExpressionParser;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.OperandTypes;
import dev.gangway.protocol.job.WindowRules;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConditionTest {
    private static final String EVENT = """
            {"id": 1, "time": 0, "key": 1, "n": 5, "price": 12.50, "digits": "007", "name": "caf\\u00e9's", "flag": true,
             "empty": null, "list": [1], "huge": 92233720368547758070, "a": {"b": {"c": 1e2}}, "a.b.d": 3}""";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            n = 5 AND price = 12.5 AND price > n AND n >= 5 AND n <= 5 AND n <> 6 | true
            n = '5.0' AND digits = 7 AND digits <> '7'                            | true
            name = 'café''s' AND name > 'cafz'                                    | true
            flag AND flag = TRUE AND NOT flag = FALSE                             | true
            n IN (4, 5) AND n NOT IN (-5) AND n BETWEEN 5 AND 6                   | true
            n NOT BETWEEN 5 AND 6 OR n IN (4, 6)                                  | false
            empty IS NULL AND `absent` IS NULL AND list IS NOT NULL               | true
            empty = 1 OR NOT empty = 1 OR name > 0 OR NOT name > 0 OR list = list | false
            empty = 1 OR n = 5                                                    | true
            NOT (empty = 1 AND n = 6)                                             | true
            NOT (empty = 1 OR n = 6) OR n NOT IN (4, empty)                       | false
            0.1 + 0.2 = 0.3 AND price * 2 - n = 20 AND -n < 0                     | true
            9223372036854775807 + 1 > 9223372036854775807                         | true
            0 - 9223372036854775807 - 2 < -9223372036854775807                    | true
            9223372036854775807 * 10 = huge AND 9223372036854775807 > 0.5         | true
            a.b.c = 100 AND a.b.d = 3 AND `a`.`b`.e IS NULL                       | true
            n + empty IS NULL                                                     | true
            n / 2 = 2.5 AND 1 / 3 * 3 = 1 AND 1 / 3 > 0.333333333333333333333     | true
            n / -2 = -2.5 AND huge / 7 * 7 = huge AND 2 + n * 4 % 3 - 6 / 2 = 1   | true
            -7 % 3 = -1 AND 7 % -3 = 1 AND price % 5 = 2.5 AND huge % 100 = 70    | true
            FLOOR(-n / 2) = -3 AND floor(huge / 1e19) = 9 AND ABS(-price) = price | true
            ROUND(price) = 13 AND ROUND(-price) = -13 AND ROUND(2 / 3, 2) = 0.67  | true
            NULLIF(n, 5) IS NULL AND NULLIF(n, empty) = 5 AND n / (n - 5) IS NULL | true
            HOUR(-1) = 23 AND EXTRACT(HOUR FROM '2026-03-02T00:59:59+02:00') = 22 | true
            DAY(-1) = 31 AND MONTH(-1) = 12 AND EXTRACT(MONTH FROM 2678400000) = 2 | true
            SUBSTRING(name, 4, 2) = 'é''' AND SUBSTRING(name FROM 6) = 's'       | true
            SUBSTR(huge, 1, 3) = '922' AND SUBSTRING(n FROM 2 FOR 9) = ''         | true
            name LIKE 'caf_%s' AND name NOT LIKE 'CAF%' AND huge LIKE '92%070'    | true
            'a%b' LIKE 'a!%_' ESCAPE '!' AND 'axb' NOT LIKE 'a!%_' ESCAPE '!'     | true
            empty LIKE '%' OR empty NOT LIKE '%' OR name LIKE 'caf__''s'          | false
            """)
    void followsSqlWithExactNumbers(String sql, boolean expected) {
        Expression expression = ExpressionParser.parseCondition(sql);

        assertThat(evaluateCondition(expression).satisfied).isEqualTo(expected);
        assertThat(ExpressionParser.parseCondition(expression.formatSql())).isEqualTo(expression);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            name > 0 OR list = 1                     | name list
            NOT name * 2 > price                     | name
            name - 1 IS NULL                         | name
            n <> 'none' AND digits > 1               | n
            name OR NOT flag                         | name
            name > 0 AND empty = 1                   | name
            name > 0 AND n = 6                       | ""
            n = 5 OR name > 0                        | ""
            name AND n = 6                           | ""
            (name > 0 AND n = 6) OR list > 0         | list
            empty > 0 OR name > empty OR list IS NULL | ""
            price / (n - 5) > 1 OR price % (n - n) = 0 | n n
            n <> 5 AND price / (n - 5) > 1           | ""
            price LIKE '1%' OR HOUR(name) = 1        | price name
            SUBSTRING(name, 1, 2) > 1                | name
            name IN (TRUE, 'café''s')                | ""
            """)
    void reportsTheUnusableValuesOnWhichTheResultMayDepend(String sql, String expectedFields) {
        assertThat(evaluateCondition(ExpressionParser.parseCondition(sql)).unusableFields)
                .isEqualTo(expectedFields);
    }

    @Test
    void patternWithManyWildcardsEndsOnALongText() {
        byte[] text = "a".repeat(100_000).getBytes(UTF_8);

        assertThat(new LikePattern("%a".repeat(100) + "%b", "", false).matchesText(text, 0, text.length))
                .isFalse();
    }

    private record Result(boolean satisfied, String unusableFields) {}

    private static Result evaluateCondition(Expression expression) {
        JobSpec job = Jobs.createJob(
                1,
                1,
                Jobs.createWindow(1, JobSpec.Emit.ON_EVENT, 1, 1L)
                        .replaceRules(new WindowRules(List.of(), expression, List.of(), null, List.of())));
        byte[] value = EVENT.getBytes(UTF_8);
        DecodedEvent event = EventDecoder.createDecoder(job).decodeValue(value, 0, value.length);

        Condition condition =
                new Condition(expression, RuleFields.collectFields(job).valuePaths(), OperandTypes.NONE);

        return new Result(
                condition.isSatisfied(event.getValues()),
                IntStream.range(0, condition.getUnusableValues().getCount())
                        .mapToObj(index ->
                                condition.getUnusableValues().getValue(index).field())
                        .collect(Collectors.joining(" ")));
    }
}
