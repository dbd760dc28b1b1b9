package dev.gangway.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.log.LogRequest.FetchInput;
import dev.gangway.protocol.log.LogRequest.InputPosition;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class FetchStreamsTest {
    private static final int PARTITION_COUNT = 4096;
    private static final List<InputPosition> STARTS =
            Collections.nCopies(PARTITION_COUNT, new InputPosition(0, 0, 0, 0));
    private static final List<InputPosition> ENDS = Collections.nCopies(PARTITION_COUNT, new InputPosition(0, 1, 1, 0));

    private static List<InputPosition> findStarts(FetchStreams streams, long streamId) {
        return streams.continueStream(new FetchInput(0, 1, 1, 1, 0, 0, streamId, false, STARTS))
                .positions();
    }

    @Test
    void connectionsHaveSeparateStreamsWithinOneMemoryLimit() {
        FetchStreams first = new FetchStreams();
        FetchStreams second = first.createView();
        first.recordEnds(1, ENDS);
        first.recordEnds(2, ENDS);
        assertThat(findStarts(second, 1)).isEqualTo(STARTS);

        long streamCount = FetchStreams.MAX_TABLE_BYTES / FetchStreams.POSITION_BYTES / PARTITION_COUNT;
        for (long streamId = 1; streamId <= streamCount; streamId++) {
            second.recordEnds(streamId, ENDS);
            first.recordEnds(2, ENDS);
        }

        assertThat(findStarts(first, 1)).as("the least recently used stream").isEqualTo(STARTS);
        assertThat(findStarts(first, 2)).isEqualTo(ENDS);
        assertThat(findStarts(second, streamCount)).isEqualTo(ENDS);
    }
}
