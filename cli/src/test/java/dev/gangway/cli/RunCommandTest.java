package dev.gangway.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.job.ExpressionParser;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RunCommandTest {
    private static final Path EXAMPLE_JOB = Path.of("../examples/card-velocity.yaml");
    private static final Path EXAMPLE_CSV = Path.of("../examples/authorizations.csv");
    private static final String JSON_JOB = """
            name: logins
            source: {topic: logins, format: json, event_time: time}
            windows:
              - {key: user, sizes: [2s], slide: 1s, emit: every_window, output: counts}
            """;

    @TempDir
    Path directory;

    private static CommandResult runJob(Path job, Path input) {
        return CommandResult.runCommand("job", "run", job.toString(), "--input", input.toString());
    }

    private CommandResult runJob(Path job, String input) throws IOException {
        return runJob(job, Files.writeString(directory.resolve("input.txt"), input));
    }

    private CommandResult runJsonJob(String input) throws IOException {
        return runJob(Files.writeString(directory.resolve("job.yaml"), JSON_JOB), input);
    }

    @Test
    void warnsAboutAFileWithoutDataRows() throws IOException {
        for (String input : List.of("", Files.readAllLines(EXAMPLE_CSV).get(0))) {
            CommandResult result = runJob(EXAMPLE_JOB, input);
            assertThat(result.stdout()).isEmpty();
            assertThat(result.stderr()).contains("the file has no data rows");
        }
    }

    @Test
    void jobWithoutAnEventTimeCountsTheFileAsAppendedAtOnce() throws IOException {
        Path job = Files.writeString(directory.resolve("job.yaml"), JSON_JOB.replace(", event_time: time", ""));

        for (String input : List.of("user\nann\nann\n", "{\"user\": \"ann\"}\n{\"user\": \"ann\"}\n")) {
            CommandResult result = runJob(job, input);
            assertThat(result.stderr()).isEmpty();
            assertThat(result.stdout().lines()).hasSize(2).allMatch(line -> line.contains("\"count_2s\":2"));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        card-spend        | 5 | count_10s:2,count_60s:4,spent_10s:0.00,spent_60s:12.50,smallest_10s:1.00,smallest_60s:1.00,largest_10s:899.99,largest_60s:899.99,merchants_10s:2,merchants_60s:3}
        repeated-declines | 1 | card_id:7,window_end:1735689613001,count_60s:3}
        card-per-country  | 5 | card_id:7,merchant_country:US,window_end:1735689613001,count_60s:1}
        payment-decisions | 5 | count_60s:4,declines_60s:3,event_id:p5,amount:899.99,merchant_country:US}
        bin-by-hour       | 3 | bin:411111,hour:2,window_end:1772504400001,count_7d:2,cards_7d:2,cents_7d:50000}
        unusual-amount    | 1 | count_30d:4,mean_30d:24.583333,spread_30d:9.494516,trace:1003,amount:499.00}
        impossible-travel | 1 | count_1d:4,previous_country_1d:DE,gap_1d:1200000,trace:1003,country:BR}
        unique-traces     | 6 | amount:499.00,country:BR,mcc:5816,time:2026-03-03T02:20:00Z}
        velocity-rules    | 4 | count_30d:4,mean_30d:24.583333,spread_30d:9.494516,trace:1003,amount:499.00}
        """)
    void runsTheExampleOfEachRule(String name, int rowCount, String lastRowEnd) throws IOException {
        Path job = Path.of("../examples/" + name + ".yaml");
        CommandResult result = runJob(job, Path.of("../" + Files.readString(job).split("--input |\n", -1)[2]));

        assertThat(result.stderr()).isEmpty();
        assertThat(result.stdout().replace("\"", "").lines())
                .hasSize(rowCount)
                .last()
                .asString()
                .endsWith(lastRowEnd);
    }

    private CommandResult runRule(String rule, String cells) throws IOException {
        String job = JSON_JOB.replace("emit: every_window", rule);
        return runJob(
                Files.writeString(directory.resolve("job.yaml"), job),
                "time;user;a;b\n"
                        + Stream.of(cells.split(" / "))
                                .map(row -> "1000;" + row + "\n")
                                .collect(Collectors.joining()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        where: a > b       | u;100.50;99.50 / u;9.50;100.25 / u;100.5;99.5 | count_2s:2
        where: a = b       | u;12.5;12.5 / u;TRUE;true / u;x;y            | count_2s:2
        where: a <> b      | u;17.4;17.4.1 / u;1,250.00;900.00 / u;9.0;9.0 | count_2s:2
        where: a - b = 0   | u;12.5;12.50 / u;9.0;9.00 / u;1;2             | count_2s:2
        where: a > '100'   | u;99.5; / u;1000.5;                           | count_2s:1
        where: a BETWEEN '9.5' AND '100' | u;9.5; / u;20.5; / u;100.5;     | count_2s:2
        where: a <> 'A1'   | u;51; / u;05; / u;A1;                         | count_2s:2
        where: a <> b      | u;17;17.4.1 / u;x;y                           | count_2s:2
        where: a <> 'none' AND a > b | u;100.5;99.5 / u;none;1 / u;3;2     | count_2s:2
        where: a > b       | u;300.00 EUR;200.00 EUR / u;B9;B10 / u;9f;10f | count_2s:3
        where: a >= '1000' | u;1000 AA; / u;0999 ZZ; / u;2026-03-02;       | count_2s:2
        where: a = '17.1' OR a = '17.10' | u;17.1; / u;17.10; / u;17.2;    | count_2s:2
        where: user <> a   | 1200.10;1300.20;                              | count_2s:1
        where: user > '1'  | 1.5;;                                         | count_2s:1
        where: a           | u;TRUE; / u;True; / u;FALSE;                  | count_2s:2
        where: NOT a       | u;TRUE; / u;FALSE; / u;NULL;                  | count_2s:1
        where: a IS NULL   | u;NULL; / u;; / u;x;                          | count_2s:2
        where: a = 'NULL'  | u;NULL; / u;;                                 | count_2s:1
        where: a >= 1.2    | u;1.250; / u;0.125; / u;49.900;               | count_2s:2
        where: a = '1.250' | u;1.250; / u;300;                             | count_2s:1
        aggregates: [{name: n, function: count_distinct, field: a}] | u;17.0; / u;17.1; | n_2s:2
        where: a < '41'    | u;DE; / u;#; / u;FR;                          | count_2s:1
        where: a LIKE 'x%' OR a = 'NULL' | u;NULL; / u;x1; / u;;           | count_2s:2
        where: SUBSTRING(a FROM 2) = b | u;x05;5 / u;xAB;12 / u;x12;12     | count_2s:1
        where: a LIKE '6%'  | u;6,011; / u;6,7; / u;742;                   | count_2s:2
        where: a > 12      | u;1.25E+01; / u;1.77244200000E+11; / u;1E+01; | count_2s:2
        where: user = '1e5' | 1e5;;                                        | count_2s:1
        aggregates: [{name: n, function: count_distinct, field: a}] | u;1001; / u;NULL; / u;1001; | n_2s:1
        """)
    void csvCellsHaveTheTypeThatARuleReads(String rule, String cells, String expectedField) throws IOException {
        CommandResult result = runRule(rule, cells);

        assertThat(result.stderr()).isEmpty();
        assertThat(result.stdout().replace("\"", "").lines())
                .singleElement()
                .asString()
                .contains(expectedField);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        where: a >= 500 | u;1; / u;1,250.75;      | field a: a condition compares it as a number
        where: a >= 500 | u;1; / u;12,50;         | field a: a condition compares it as a number
        where: a >= 1000 | u;300; / u;1.250;     | field a: the point may separate thousands or decimals
        where: a > b    | u;3;2 / u;5;-49.900     | field b: the point may separate thousands or decimals
        aggregates: [{name: n, function: sum, field: a}] | u;3; / u;49.000; | field a: the point may separate
        where: a > b    | u;1;2 / u;n/a;5         | field a: a condition compares it as a number
        emit: on_event  | 7;; / 1001.00;;         | field user: all values are integers
        emit: on_event  | ;; / 1001.0;; / 1002.0;; | field user: all values are integers
        aggregates: [{name: n, function: count_distinct, field: a}] | u;; / u;1001.0; | field a: all values are integers
        where: a * 2 > 1 | u;1; / u;+50.00;       | field a: a condition compares it as a number
        where: a > b    | u;1;2 / u;9,50;100,25   | field a: a condition compares it as a number
        where: a > b    | u;1;2 / u;99.50 EUR;100.00 EUR | field a: a condition compares it as a number
        where: a > b    | u;1;2 / u;USD99.50;USD100.00 | field a: a condition compares it as a number
        where: a > b    | u;1;2 / u;R$ 99,50;R$ 100,00 | field a: a condition compares it as a number
        where: a > b    | u;1;2 / u;9 kg;10       | field a: a condition compares it as a number
        where: a > '100' | u;1; / u;1,250.75;     | field a: a condition compares it as a number
        where: a <> 'x' AND a > '100' | u;1; / u;99.5; | field a: a condition compares it as a number
        where: a = b    | u;1;1 / u;17.10;17.1    | field a: a condition compares it with another spelling
        where: a <> b   | u;1;1 / u;007;7         | field b: a condition compares it with another spelling
        where: a = '12.50' | u;1; / u;12.5;       | field a: a condition compares it with another spelling
        where: a > '100' | u;500; / u;n/a;        | field a: a condition orders it against a quoted number
        where: a LIKE '60__' | u;; / u;6011.0;    | field a: all values are integers
        where: a LIKE '60__' | u;742; / u;6,011;  | field a: all values are integers, so 1,001 may stand
        where: SUBSTRING(a FROM 2) = '011' | u;742; / u;6'011; | field a: all values are integers, so 1,001 may stand
        where: a = '6011' | u;742; / u;6,011;     | field a: a condition compares it with another spelling
        where: a IN ('4111111111111111') | u;1; / u;4.11111E+15; | field a: the number is in scientific notation
        where: a = 4111111111111111 | u;1; / u;4,11111E+15; | field a: the number is in scientific notation
        where: a <> b   | u;1;2 / u;4.11111E+15;4.11111E+15 | field a: the number is in scientific notation
        where: a - b > 1000 | u;1;2 / u;1;1.77244E+12 | field b: the number is in scientific notation
        where: HOUR(a) < 6 | u;; / u;1.77244E+12; | field a: the number is in scientific notation
        where: NOT a    | u;true; / u;Y;          | field a: a condition tests it as a boolean
        emit: on_event  | 1;; / 5.5e+15;;         | field user: the number is in scientific notation
        emit: on_event  | 1;; / 5e+15;;           | field user: the number is in scientific notation
        emit: on_event  | 1;; / -5,5e+015;;       | field user: the number is in scientific notation
        emit: on_event  | 1;; / 411.1E+12;;       | field user: the number is in scientific notation
        emit: on_event  | 1;; / +5.5e+15;;        | field user: the number is in scientific notation
        aggregates: [{name: n, function: count_distinct, field: a}] | u;1; / u;5.5e15; | field a: the number is in scientific notation
        emit: on_event  | 1;; / 4.111111111111111E15;; | field user: the number is in scientific notation
        aggregates: [{name: n, function: count_distinct, field: a}] | u;1001; / u;1001.0; | field a: the number is that of line 2
        """)
    void refusesCsvCellThatARuleWouldMisread(String rule, String cells, String expectedMessage) throws IOException {
        CommandResult result = runRule(rule, cells);

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.stderr()).containsPattern("\\b3\\b").contains(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        where: a > 100            | "YbI="    | a condition expected a number
        where: a > 100            | "inf"     | a condition expected a number
        where: NOT a * 2 < 100    | "n/a"     | a condition expected a number
        where: a <> 'DE'          | 276       | a condition expected a string
        where: a = 1              | {"b": 1}  | a condition expected a number
        where: a                  | "Y"       | a condition expected true or false
        aggregates: [{name: n, function: count, where: a > 1}] | [2] | a condition expected a number
        """)
    void reportsAValueThatAConditionCannotUse(String rule, String value, String expectedCause) throws IOException {
        CommandResult result = runJob(
                Files.writeString(directory.resolve("job.yaml"), JSON_JOB.replace("emit: every_window", rule)),
                "{\"user\": \"u\", \"time\": 1}\n{\"user\": \"u\", \"time\": 2, \"a\": " + value + "}\n");

        assertThat(result.stdout().lines().filter(row -> row.contains("invalid_value")))
                .singleElement()
                .asString()
                .contains("\"offset\":2", "field a: " + expectedCause);
        assertThat(result.stderr()).contains("line 2: field a: " + expectedCause);
    }

    @Test
    void reportsACsvCellWithoutDigitsThatIsComparedWithANumber() throws IOException {
        CommandResult result = runRule("where: a >= 500", "u;500.25; / u;unknown; / u;499;");

        assertThat(result.stdout()).contains("\"count_2s\":1", "invalid_value");
        assertThat(result.stderr()).contains("line 3: field a: a condition expected a number");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        aggregates: [{name: n, function: sum, field: amount-fee}]         | amount-fee
        aggregates: [{name: n, function: count_distinct, field: country}] | country
        where: amount > 1 OR amuont > 1                                   | amuont
        include: [amount, note]                                           | note
        """)
    void warnsAboutAFieldThatNoRowHas(String rule, String expectedField) throws IOException {
        CommandResult result = runJob(
                Files.writeString(directory.resolve("job.yaml"), JSON_JOB.replace("emit: every_window", rule)), """
                {"user": "u", "time": 1}
                {"user": "u", "time": 2, "amount": 3, "note": null}
                """);

        assertThat(result.exitCode()).isZero();
        assertThat(result.stderr().lines())
                .singleElement()
                .asString()
                .endsWith("no row has a value in field " + expectedField + ", which the job reads");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        1.250 49.900 300 | 2
        1.250 49.900     | 0
        1.255 300        | 0
        1.250 300 12.5   | 0
        """)
    void pointInAFileWithCommasSeparatesDecimalsUnlessTheColumnContradictsThat(String cells, int expectedExitCode)
            throws IOException {
        CommandResult result = runJob(
                Files.writeString(
                        directory.resolve("job.yaml"), JSON_JOB.replace("emit: every_window", "where: a > 1")),
                "time,user,a\n1,u," + cells.replace(" ", "\n1,u,"));

        assertThat(result.exitCode()).as(result.stderr()).isEqualTo(expectedExitCode);
    }

    @Test
    void refusesAThousandsPointInANumberOfTheSchema() throws IOException {
        CommandResult result = runJob(
                EXAMPLE_JOB, Files.readString(EXAMPLE_CSV).replace(',', ';').replace(";1001;", ";1.000;"));

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.stderr()).contains("line 2: field card_id: the point may separate thousands or decimals");
    }

    @Test
    void refusesToOrderCsvAmountsAgainstAPreviousThatIsText() throws IOException {
        String job = JSON_JOB.replace(
                "1s, emit: every_window",
                "1ms, aggregates: [{name: p, function: previous, field: a}], include: a, having: a > p_2s");
        Path file = Files.writeString(directory.resolve("job.yaml"), job);

        assertThat(runJob(file, "time,user,a\n1,u,9\n2,u,10\n3,u,2\n").stdout().lines())
                .singleElement()
                .asString()
                .contains("\"a\":10");
        for (String cell : List.of("10.5", "0100", "1e2", "10000000000000000")) {
            assertThat(runJob(file, "time,user,a\n1,u,9\n2,u," + cell).stderr())
                    .contains("line 3: field a: a condition orders it against a previous value that is text");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"a\": {\"string\": \"5411\"}", "\"b\": {\"shop.Place\": {\"city\": \"Rome\"}}"})
    void namesAvrosJsonEncodingAsTheCause(String member) throws IOException {
        Files.writeString(directory.resolve("input.avsc"), """
                {"type": "record", "name": "Login", "namespace": "shop", "fields": [{"name": "time", "type": "long"},
                  {"name": "user", "type": "string"}, {"name": "a", "type": ["null", "string"]}, {"name": "b", "type":
                    ["null", {"type": "record", "name": "Place", "fields": [{"name": "city", "type": "string"}]}]}]}""");
        Path job = Files.writeString(
                directory.resolve("job.yaml"), JSON_JOB.replace("format: json", "schema: input.avsc"));

        CommandResult result = runJob(job, "{\"time\": 1, \"user\": \"u\", " + member + "}\n");

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.stderr())
                .contains("line 1: field Login." + member.charAt(1), "Avro's JSON encoding", "the bare value");
    }

    @Test
    void rowNeedsNoCellForTheEmptyNamesAtTheEndOfTheHeader() throws IOException {
        assertThat(runJsonJob("user,time,,\nann,1000\n").stdout()).contains("\"count_2s\":1");
    }

    @Test
    void refusesAFormattedNumberInAnAvroStringThatAConditionComparesAsANumber() throws IOException {
        Files.writeString(directory.resolve("input.avsc"), """
                {"type": "record", "name": "Login", "fields": [{"name": "time", "type": "long"},
                  {"name": "user", "type": "string"}, {"name": "a", "type": ["null", "string"]}]}""");
        Path job = Files.writeString(
                directory.resolve("job.yaml"),
                JSON_JOB.replace("format: json", "schema: input.avsc")
                        .replace("emit: every_window", "where: a >= 500"));

        assertThat(runJob(job, "time;user;a\n1000;u;1250.75\n1000;u;none\n").stdout())
                .contains("\"count_2s\":1");
        CommandResult result = runJob(job, "time;user;a\n1000;u;1\n1000;u;1,250.75\n");
        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.stderr()).contains("line 3: field a: a condition compares it as a number");
    }

    @ParameterizedTest
    @ValueSource(strings = {"10_000", "10k"})
    void refusesMistypedNumberInACondition(String number) throws IOException {
        CommandResult result = runRule("where: a > " + number, "u;20000;");

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.stderr()).contains(number + " is ambiguous");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "prior - a > 1",
                "a > prior - 2",
                "(prior - a) > 1",
                "prior - a IN (1)",
                "prior - a IS NULL",
                "a = a(+)",
                "a(+) = 1",
                "a(+) IN (1)",
                "a // 100 > 2"
            })
    void refusesSyntaxOfOtherSqlDialects(String condition) throws IOException {
        CommandResult result = runRule("where: " + condition, "u;20000;");

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.stderr()).contains("is not supported");
    }

    @ParameterizedTest
    @ValueSource(strings = {"`prior` IS NULL", "card.`prior` IS NULL", "user <> '//prior(+)'"})
    void acceptsPriorInQuotes(String condition) {
        assertThat(ExpressionParser.parseCondition(condition).toString()).contains("prior");
    }

    @Test
    void csvColumnsWithDotsAreNestedFields() throws IOException {
        CommandResult result = runJob(
                Path.of("../examples/payment-decisions.yaml"),
                "event_id,card_id,merchant.id,merchant.country,amount,status,event_time\np1,7,1,DE,12.5,declined,5\n");

        assertThat(result.stdout().replace("\"", ""))
                .endsWith("declines_60s:1,event_id:p1,amount:12.50,merchant_country:DE}\n");
    }

    @Test
    void warnsAboutAValueThatASumCannotRepresent() throws IOException {
        Path job = Files.writeString(
                directory.resolve("job.yaml"),
                JSON_JOB.replace("output:", "aggregates: [{name: spent, function: sum, field: amount}], output:"));

        CommandResult result = runJob(job, "user,time,amount\nann,1,3\nann,2,0.5\n");

        assertThat(result.stdout()).contains("\"count_2s\":2,\"spent_2s\":3}", "\"invalid_value\"");
        assertThat(result.stderr()).contains("line 3: field amount: the number has more decimal places than scale=0");
    }

    @Test
    void countsTheExample() {
        CommandResult result = runJob(EXAMPLE_JOB, EXAMPLE_CSV);

        assertThat(result).isEqualTo(runJob(EXAMPLE_JOB, Path.of("../examples/authorizations.jsonl")));
        assertThat(result.stderr()).isEmpty();
        assertThat(result.stdout().lines().filter(line -> line.contains("unique-authorizations")))
                .hasSize(5);
        assertThat(result.stdout().replace("\"", "").lines().filter(line -> line.contains("card-counts")))
                .containsExactly(
                        "{topic:card-counts,card_id:1001,window_end:1772442000001,count_10s:1,count_60s:1}",
                        "{topic:card-counts,card_id:1002,window_end:1772442002251,count_10s:1,count_60s:1}",
                        "{topic:card-counts,card_id:1001,window_end:1772442004501,count_10s:2,count_60s:2}",
                        "{topic:card-counts,card_id:1001,window_end:1772442030001,count_10s:1,count_60s:3}",
                        "{topic:card-counts,card_id:1002,window_end:1772442075001,count_10s:1,count_60s:1}");
    }

    @Test
    void spreadsheetExportInAnyOrderGivesTheSameRows() throws IOException {
        List<String> rows = new ArrayList<>(Files.readAllLines(EXAMPLE_CSV));
        rows.set(0, ",,,,");
        Collections.shuffle(rows, new Random(1));
        String body = String.join("\r\n\r\n", rows)
                .replace(",", " ; ")
                .replace("T09", " 11")
                .replace("Z", "+0200");

        assertThat(runJob(
                        EXAMPLE_JOB,
                        "\uFEFFMarch\r\n\"Event ID\";CARD_ID;merchantId;Amount Cents;event-time\r\n" + body))
                .isEqualTo(runJob(EXAMPLE_JOB, EXAMPLE_CSV));
    }

    @Test
    void invalidJsonLineBecomesAnExceptionRowThatNamesItsLine() throws IOException {
        CommandResult result = runJsonJob("""
                {"user": "ann", "time": 1500}



                {"user": "ann", "time": "soon"}
                {"user": "ann", "time": -100000000000}
                """);

        assertThat(result.exitCode()).isZero();
        assertThat(result.stderr()).contains("line 5: field time: expected epoch milliseconds");
        assertThat(result.stdout().replace("\"", "").lines())
                .hasSize(5)
                .startsWith(
                        "{topic:counts,user:ann,window_end:-99999999000,count_2s:1}",
                        "{topic:counts,user:ann,window_end:-99999998000,count_2s:1}",
                        "{topic:counts,user:ann,window_end:2000,count_2s:1}",
                        "{topic:counts,user:ann,window_end:3000,count_2s:1}")
                .last()
                .asString()
                .startsWith("{topic:logins-exceptions,reason:malformed,partition:0,offset:5,watermark:null");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    user,when/ann,1                | line 1: expected a JSON object or a CSV header; there is no column named time
                    user,time,User/ann,1,bob       | line 1: two columns are named user
                    user,time/ann,1/"bob,2         | line 3: invalid CSV
                    user,time/ann,1.77244E+12      | line 2: field time: the number is in scientific notation
                    user,time/"a/b",1//ann,soon    | line 5: field time: expected epoch milliseconds
                    time,user,note/1,ann,x/2,an    | line 3: the row has 2 cells, but the header has 3
                    user,time/ann,1,500            | line 2: the row has 3 cells, but the header has 2
                    user,time/ann,2026-03-02 09:00 | line 2: field time: expected epoch milliseconds or ISO 8601 with an offset
                    /[{"user": 1, "time": 1}]      | line 2: expected one JSON object on each line
                    {"user": 1}                    | line 1: field time: missing
                    user,time/1001,1/1001.0,2      | line 3: field user: the number is that of line 2 in another spelling
                    user,time/"1,001",1/1001,2     | line 3: field user: the number is that of line 2 in another spelling
                    user,time/a,1/a,20260302090000 | line 3: field time: the number looks like a date
                    user,time/a,20260302           | line 2: field time: the number looks like a date
                    user,time/a,46083.375          | line 2: field time: the number looks like a spreadsheet
                    """)
    void refusesUnusableFile(String lines, String expected) throws IOException {
        CommandResult result = runJsonJob(lines.replace('/', '\n'));

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.stdout()).isEmpty();
        assertThat(result.stderr()).contains("input.txt: " + expected);
    }

    @Test
    void warnsAboutSeconds() throws IOException {
        assertThat(runJsonJob("user,time\nann,1772442000").stderr()).contains("line 2", "looks like seconds");
    }

    @Test
    void keysPassThroughUnchanged() throws IOException {
        assertThat(runJsonJob("user,time\n\"K9 \",1\n\"K9\",1\n K9 ,1\n6212345678901234567,1\nNULL,1")
                        .stdout())
                .contains(
                        "\"user\":\"K9 \",\"window_end\":1000,\"count_2s\":1",
                        "\"user\":\"K9\",\"window_end\":1000,\"count_2s\":2",
                        "\"user\":\"6212345678901234567\"",
                        "missing_key")
                .doesNotContain("NULL");
    }

    @Test
    void rowWithoutAWindowKeyCountsInTheOtherStages() throws IOException {
        List<String> rows = Files.readAllLines(EXAMPLE_CSV);
        rows.set(2, rows.get(2).replace(",77,", ",,"));
        CommandResult result = runJob(EXAMPLE_JOB, String.join("\n", rows.subList(0, 3)));
        assertThat(result.stdout())
                .contains(
                        "\"card_id\":1001,\"window_end\":1772442004501,\"count_10s\":2",
                        "\"merchant_id\":null",
                        "missing_key");
    }

    @Test
    void readsAPipe() throws Exception {
        Path pipe = directory.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Process writer = new ProcessBuilder("cp", EXAMPLE_CSV.toString(), pipe.toString()).start();
        try {
            assertThat(runJob(EXAMPLE_JOB, pipe)).isEqualTo(runJob(EXAMPLE_JOB, EXAMPLE_CSV));
        } finally {
            writer.destroy();
        }
    }

    @Test
    void readsUtf16() throws IOException {
        Path file = Files.writeString(
                directory.resolve("input.csv"), Files.readString(EXAMPLE_CSV), StandardCharsets.UTF_16);
        assertThat(runJob(EXAMPLE_JOB, file)).isEqualTo(runJob(EXAMPLE_JOB, EXAMPLE_CSV));
    }

    @Test
    void readsGzipAndNamesOtherFormats() throws IOException {
        Path file = directory.resolve("input.gz");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            Files.copy(EXAMPLE_CSV, output);
        }
        assertThat(runJob(EXAMPLE_JOB, file)).isEqualTo(runJob(EXAMPLE_JOB, EXAMPLE_CSV));
        byte[] member = Files.readAllBytes(file);
        for (byte[] tail :
                List.of(Arrays.copyOf(member, 1), Arrays.copyOf(member, 7), "1,2\n".getBytes(StandardCharsets.UTF_8))) {
            Files.write(Files.write(file, member), tail, StandardOpenOption.APPEND);
            CommandResult result = runJob(EXAMPLE_JOB, file);
            assertThat(result.exitCode()).isEqualTo(2);
            assertThat(result.stderr()).contains("gzip data is damaged or truncated");
        }
        Files.write(file, Arrays.copyOf(member, 5));
        assertThat(runJob(EXAMPLE_JOB, file).stderr()).contains("gzip data is damaged or truncated");
        Files.write(file, Arrays.copyOf(member, 200));
        assertThat(runJob(EXAMPLE_JOB, file).stderr()).contains("gzip data is damaged or truncated");
        assertThat(runJob(EXAMPLE_JOB, "PK\u0003\u0004").stderr()).contains("a zip archive");
    }
}
