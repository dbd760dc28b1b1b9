package dev.gangway.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class TargetEndsTest {
    private static final TopicPartition PARTITION = new TopicPartition("target", 0);
    private static final TopicDescription TARGET = describeTarget(1);

    @Test
    void searchStartsBeforeTheEndsOfTheOldestPosition() {
        assertThat(findSearchStarts(createPosition(TARGET, 70_000), createPosition(TARGET, 50_000)))
                .isEqualTo(Map.of(PARTITION, 40_000L));
    }

    @Test
    void searchIsUnboundedIfAPositionIsMissingOrHasNoEndsOfThisTarget() {
        var position = createPosition(TARGET, 50_000);

        assertThat(findSearchStarts(position, null)).isEmpty();
        assertThat(findSearchStarts(position, new ConsumerRecord<>("positions", 0, 0, "", "")))
                .isEmpty();
        assertThat(findSearchStarts(position, createPosition(describeTarget(2), 50_000)))
                .isEmpty();
    }

    private static TopicDescription describeTarget(long id) {
        return new TopicDescription(PARTITION.topic(), false, List.of(), Set.of(), new Uuid(1, id));
    }

    private static ConsumerRecord<?, ?> createPosition(TopicDescription target, long endOffset) {
        var record = new ConsumerRecord<>("positions", 0, 0, "", "");
        record.headers().add(TargetEnds.formatHeader(target, Map.of(PARTITION, endOffset)));
        return record;
    }

    private static Map<TopicPartition, Long> findSearchStarts(ConsumerRecord<?, ?>... positions) {
        return TargetEnds.findSearchStarts(TARGET, Map.of(PARTITION, 100_000L), Arrays.asList(positions));
    }
}
