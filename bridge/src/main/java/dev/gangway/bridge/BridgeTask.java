package dev.gangway.bridge;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.gangway.commandsupport.CommandException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;

/**
 * The partitions {@code p} of the Gangway topic with {@code p % count == index}, which one process copies at a time. Each
 * process runs all {@code count} tasks: one as its own, and the others as their standby.
 */
public record BridgeTask(int index, int count, boolean isStandby) {
    static final BridgeTask WHOLE_TOPIC = new BridgeTask(0, 1, false);

    /** Names the writer of a position: {@code INDEX-of-COUNT}, and {@code standby} if it is one. Absent for {@link #WHOLE_TOPIC}. */
    static final String HEADER = "gangway.task";

    private static final Pattern HEADER_VALUE = Pattern.compile("(\\d{1,9})-of-([1-9]\\d{0,8})( standby)?");

    /** The tasks of the process with {@code processIndex}. */
    public static List<BridgeTask> listTasks(int processIndex, int processCount) {
        return IntStream.range(0, processCount)
                .mapToObj(index -> new BridgeTask(index, processCount, index != processIndex))
                .toList();
    }

    static BridgeTask parseHeader(ConsumerRecord<?, ?> record) {
        Header header = record.headers().lastHeader(HEADER);
        if (header == null) {
            return WHOLE_TOPIC;
        }
        Matcher value = HEADER_VALUE.matcher(SourcePosition.readText(header));
        if (!value.matches()) {
            throw SourcePosition.createHeaderError(record, HEADER);
        }
        return new BridgeTask(
                Integer.parseInt(value.group(1)), Integer.parseInt(value.group(2)), value.group(3) != null);
    }

    List<Header> formatHeaders() {
        return count == 1
                ? List.of()
                : List.of(new RecordHeader(HEADER, (getName() + (isStandby ? " standby" : "")).getBytes(US_ASCII)));
    }

    private String getName() {
        return index + "-of-" + count;
    }

    /** Makes a key or an id distinct from those of the other tasks. */
    String appendName(String prefix) {
        return count == 1 ? prefix : prefix + "." + getName();
    }

    String prefixMessage(String message) {
        return count == 1 ? message : "task " + getName() + ": " + message;
    }

    boolean hasPartition(int partition) {
        return partition % count == index;
    }

    /** Whether this task takes its partitions from a {@code writer} that is still running. */
    boolean hasPriorityOver(BridgeTask writer) {
        return count > writer.count || (count == writer.count && writer.isStandby && !isStandby);
    }

    List<Integer> listPartitions(int partitionCount) {
        if (count > partitionCount) {
            throw CommandException.createUsageError(
                    "--processes=" + count + " exceeds the " + partitionCount + " partitions of the Gangway topic");
        }
        return IntStream.range(0, partitionCount)
                .filter(this::hasPartition)
                .boxed()
                .toList();
    }

    /** One range for each thread. Adjacent partitions share a shard, so a thread waits for few leaders. */
    List<List<Integer>> splitPartitions(int partitionCount, int maxThreadCount) {
        List<Integer> partitions = listPartitions(partitionCount);
        int threadCount = Math.min(maxThreadCount, partitions.size());
        return IntStream.range(0, threadCount)
                .mapToObj(thread -> partitions.subList(
                        thread * partitions.size() / threadCount, (thread + 1) * partitions.size() / threadCount))
                .toList();
    }
}
