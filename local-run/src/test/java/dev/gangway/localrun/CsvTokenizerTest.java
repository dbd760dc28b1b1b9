package dev.gangway.localrun;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.Test;

class CsvTokenizerTest {
    private static final List<String> PIECES = List.of(
            ",",
            ",",
            "\t",
            "\n",
            "\r\n",
            "\r",
            "\"",
            "\"\"",
            "\"x,\ny\"",
            " ",
            "\u2003",
            "\u00a0",
            "a",
            "é",
            "123456789");

    @Test
    void rowsAndErrorsEqualThoseOfCommonsCsvWhereverChunksEnd() throws IOException {
        Random random = new Random(1);
        int errorCount = 0;
        for (int round = 0; round < 20_000; round++) {
            String text = random.ints(random.nextInt(20), 0, PIECES.size())
                    .mapToObj(PIECES::get)
                    .collect(Collectors.joining("", "", round % 2 == 0 ? "\n" : "z"));
            char delimiter = random.nextBoolean() ? ',' : '\t';
            List<String> expected = parseWithLibrary(text, delimiter);
            assertThat(parseInChunks(text, delimiter, 2 + random.nextInt(30)))
                    .as(text)
                    .isEqualTo(expected);
            errorCount += expected.get(expected.size() - 1).endsWith("error") ? 1 : 0;
        }
        assertThat(errorCount).isBetween(2000, 18_000);
    }

    private static List<String> parseWithLibrary(String text, char delimiter) throws IOException {
        CSVFormat format = CSVFormat.RFC4180
                .builder()
                .setDelimiter(delimiter)
                .setIgnoreSurroundingSpaces(true)
                .get();
        List<String> rows = new ArrayList<>();
        long line = 1;
        try (CSVParser parser = CSVParser.parse(text, format)) {
            for (CSVRecord record : parser) {
                rows.add(line + ": " + String.join("|", record.toList()));
                line = parser.getCurrentLineNumber() + 1;
            }
        } catch (UncheckedIOException error) {
            rows.add(line + ": error");
        }
        return rows;
    }

    private static List<String> parseInChunks(String text, char delimiter, int chunkBytes) throws IOException {
        ChunkReader reader = new ChunkReader(new ByteArrayInputStream(text.getBytes(UTF_8)), chunkBytes);
        ChunkReader.Chunk chunk = new ChunkReader.Chunk();
        CsvTokenizer tokenizer = new CsvTokenizer(delimiter);
        List<String> rows = new ArrayList<>();
        try {
            while (reader.hasText()) {
                reader.readChunk(chunk, (bytes, end) -> CsvTokenizer.findLastRowEnd(bytes, end, delimiter));
                tokenizer.wrapText(chunk.text.getArray(), chunk.text.getLength(), chunk.firstLine);
                while (tokenizer.hasNextRow()) {
                    rows.add(tokenizer.readRow() + ": " + String.join("|", tokenizer.listCells()));
                }
            }
        } catch (InputFileException error) {
            rows.add(error.line + ": error");
        }
        return rows;
    }
}
