package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.control.ConsumerOffset;
import dev.gangway.protocol.control.CoordinatorMessage.Reply;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.simulation.client.History;
import dev.gangway.testsupport.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The newest rows are gone from every replica of an output shard. The job's input and state are intact. */
class OutputLossTest {
    private static final String OUTPUT = JOB + "-unique";

    private final RecoveryFixture fixture = new RecoveryFixture(3);
    private Runnable restoreOldOutput;

    @BeforeEach
    void writeRows() {
        fixture.submitJob(JOB);
        fixture.produceRecords(TOPIC, 2);
        restoreOldOutput = fixture.saveShards(TopicKind.OUTPUT);
        fixture.produceRecords(TOPIC, 2);
        fixture.runForSeconds(1);
        fixture.awaitJobProgress();
    }

    @Test
    void consumerGroupBeyondTheEndOfAPartitionIsMovedBack() {
        int topicId = fixture.cluster.getTopic(OUTPUT).id();
        long formerEndOffset = fixture.findEndOffset(OUTPUT, 0);
        ConsumerOffset behind = new ConsumerOffset(topicId, 1, 1, "");
        List<ConsumerOffset> offsets = List.of(new ConsumerOffset(topicId, 0, formerEndOffset, "note"), behind);
        long changeNumber = fetchOffsets().changeNumber();
        assertThat(requestCoordinator(id -> new NodeMessage.CommitOffsets(
                                id, changeNumber, new NodeMessage.Origin(1, changeNumber, -1), "group", offsets))
                        .status())
                .isEqualTo(Reply.Status.OK);

        acceptLossOfRows();

        long endOffset = fixture.findEndOffset(OUTPUT, 0);
        assertThat(endOffset).isBetween(1L, formerEndOffset - 1);
        assertThat(fetchOffsets().offsets()).containsExactly(new ConsumerOffset(topicId, 0, endOffset, "note"), behind);
    }

    @Test
    void lostRowsAreComputedAgain() throws Exception {
        int rowCount = countRows();

        acceptLossOfRows();

        KnownIssue.expectFailure(
                "K13", "rowCount", () -> assertThat(countRows()).as("rowCount").isEqualTo(rowCount));
    }

    private void acceptLossOfRows() {
        restoreOldOutput.run();
        fixture.runForSeconds(5);
        fixture.acceptDataLoss();
        fixture.awaitJobProgress();
    }

    private int countRows() {
        History output = new History();
        fixture.readTopics(output);
        return output.listRecords(OUTPUT).size();
    }

    private Reply fetchOffsets() {
        return requestCoordinator(id -> new NodeMessage.FetchOffsets(id, "group"));
    }

    private Reply requestCoordinator(LongFunction<NodeMessage> factory) {
        List<Optional<Reply>> replies = new ArrayList<>();
        fixture.cluster
                .getLogEndpoint("log-0")
                .<Reply>sendRequest(
                        1_000, (service, reply) -> service.requestCoordinator(factory, reply), replies::add);
        fixture.simulator.runUntil(() -> !replies.isEmpty(), Duration.ofSeconds(2));
        return replies.get(0).orElseThrow();
    }
}
