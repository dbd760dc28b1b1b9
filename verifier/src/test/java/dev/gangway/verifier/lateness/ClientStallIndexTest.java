package dev.gangway.verifier.lateness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientStallIndexTest {
    /** Producer 1 has a record ready at 1000, which is appended at 1300. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            ready during a pause           | pause,990,1200                          | 1200
            pause before the record leaves | pause,1008,1200                         | 1192
            pause after the record leaves  | pause,1013,1290                         | 1000
            starved until the pause        | run_queue,1002,1009,1 pause,1013,1290   | 1284
            overlapping stalls count once  | run_queue,1000,1150,1 pause,1000,1100   | 1150
            run times between stalls add up| pause,1006,1100 pause,1106,1200         | 1094
            another producer is starved    | run_queue,1000,1200,2                   | 1000
            appended during the pause      | pause,1005,1400                         | 1000
            slow call of this record       | slow_call,1000,1200,1                   | 1200
            slow call of a later record    | slow_call,1001,1200,1                   | 1000
            """)
    void addsOnlyStallsThatDelayedTheRecord(String description, String lines, long expectedReadyTimeMs) {
        List<ClientStall> stalls = Stream.of(lines.split(" "))
                .map(line -> ClientStall.parseFields(line.split(",")))
                .toList();
        Send send = Send.createContinuousSend(0, 0, 1, 990, 1000, 1300);

        assertThat(new ClientStallIndex(stalls).applyStalls(send).readyTimeMs()).isEqualTo(expectedReadyTimeMs);
        assertThat(stalls).map(ClientStall::formatLine).containsExactly(lines.split(" "));
    }
}
