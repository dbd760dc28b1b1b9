package dev.gangway.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogUnionTest {
    /** A log is written as the term of each entry from index 1 on, with a dot for a damaged one. */
    @ParameterizedTest
    @CsvSource({
        "1.11 11.1 111., 1111",
        "1.11 1.11 1.11, 1",
        // A torn write is dropped, also if a later part of it reached the disk.
        "11.1 11 11, 11",
        // The entry of a deposed leader does not fill the gap.
        "1.22 11 1.22, 11",
        "1.22 11 12.., 1222",
        // The second replica shows which entry precedes the first of term 2.
        "1.22 11.2, 1122",
        "1.22 11.., 11",
        "11111 12, 12",
        "13.3 1222, 13",
    })
    void unionIsTheMostCompleteLogWithoutAGap(String replicas, String expectedTerms) {
        List<StoredLog> logs =
                Arrays.stream(replicas.split(" ")).map(LogUnionTest::parseLog).toList();

        LogUnion union = LogUnion.mergeLogs(logs);

        assertThat(union.commands().stream()
                        .map(command -> command.range().path())
                        .collect(Collectors.joining()))
                .isEqualTo(expectedTerms);
        assertThat(union.position().index()).isEqualTo(expectedTerms.length());
    }

    private static StoredContent createContent(String path) {
        return new StoredContent(new StoredContent.FileRange(path, 0, 0), 0);
    }

    private static StoredLog parseLog(String terms) {
        List<StoredLog.Entry> entries = new ArrayList<>();
        for (int index = 0; index < terms.length(); index++) {
            char term = terms.charAt(index);
            if (term != '.') {
                entries.add(new StoredLog.Entry(term - '0', index + 1, createContent(String.valueOf(term))));
            }
        }
        return new StoredLog(
                new UUID(1, 1),
                null,
                new StoredLog.Entry(0, 0, createContent("snapshot")),
                entries,
                RaftPosition.EMPTY,
                null);
    }
}
