package dev.gangway.bridge;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * The header {@value #HEADER} of an export's position, in the format of a {@link SourcePosition}. It has end offsets that the
 * target had before the position's commit, so the rows of every later position follow them.
 */
final class TargetEnds {
    static final long REFRESH_INTERVAL_MS = 1_000;

    private static final String HEADER = "gangway.target";

    /** Covers the rows that were written after a truncation of the target, and before the next refresh. */
    private static final long TRUNCATION_MARGIN = 10_000;

    private TargetEnds() {}

    static Header formatHeader(TopicDescription target, Map<TopicPartition, Long> endOffsets) {
        Map<Integer, OffsetAndMetadata> offsets = new TreeMap<>();
        endOffsets.forEach((partition, offset) -> offsets.put(partition.partition(), new OffsetAndMetadata(offset)));
        return new SourcePosition(target.topicId(), offsets).formatHeader(HEADER);
    }

    static Header fetchHeader(Endpoint endpoint, TopicDescription target) {
        Map<TopicPartition, Long> endOffsets = new HashMap<>();
        endpoint.fetchEndOffsets(target).forEach((partition, end) -> endOffsets.put(partition, end.offset()));
        return formatHeader(target, endOffsets);
    }

    /**
     * Returns the lowest offset in each target partition that a row of a position after {@code positions} can have. An absent
     * partition must be searched completely.
     *
     * @param positions has null for a source partition without a position
     */
    static Map<TopicPartition, Long> findSearchStarts(
            TopicDescription target,
            Map<TopicPartition, Long> endOffsets,
            List<? extends @Nullable ConsumerRecord<?, ?>> positions) {
        Map<TopicPartition, Long> startOffsets = new HashMap<>(endOffsets);
        for (ConsumerRecord<?, ?> record : positions) {
            SourcePosition stored = record == null || record.headers().lastHeader(HEADER) == null
                    ? null
                    : SourcePosition.parseHeader(record, HEADER);
            if (stored == null || !stored.matchesTopicId(target.topicId())) {
                return Map.of();
            }
            startOffsets.replaceAll((partition, offset) -> Math.min(offset, stored.getOffset(partition.partition())));
        }
        startOffsets.replaceAll((partition, offset) -> Math.max(0, offset - TRUNCATION_MARGIN));
        return startOffsets;
    }
}
