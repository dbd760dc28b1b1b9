package dev.gangway.cli.topic;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.commandsupport.CommandException;
import dev.gangway.commandsupport.codec.ValueCodec;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.job.JobSpec.Format;
import dev.gangway.testsupport.FakeKafkaBroker;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

class TopicConsumerTest {
    @Test
    void failsIfTheLogNodeDoesNotKnowTheTopic() throws IOException {
        TopicConsumer consumer = new TopicConsumer();
        var unused = new CommandLine(CommandSpec.create()).addMixin("consumer", consumer);
        try (FakeKafkaBroker broker = new FakeKafkaBroker()) {
            Map<String, Object> config =
                    Map.of("bootstrap.servers", broker.getAddress(), "default.api.timeout.ms", 1_000);

            assertThatThrownBy(() -> consumer.printRecords(
                            config, "created-later", 1, new ValueCodec(new TopicSchema(Format.JSON, null))))
                    .isInstanceOf(CommandException.class)
                    .hasMessageContaining("cannot read topic=created-later");
        }
    }
}
