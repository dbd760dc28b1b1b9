package dev.gangway.peers;

import com.hazelcast.jet.core.Watermark;

/**
 * Emits one row per key and non-empty slide when the watermark reaches the end of the slide. Jet's sliding window
 * operator emits every live key at every slide, which is infeasible with a slide of 1 ms.
 */
final class WindowProcessor extends PartitionedProcessor<WindowCounts> {
    private final String topic;
    private final long slideMs;

    WindowProcessor(String topic, long slideMs, int topicPartitionCount, boolean useChangelog) {
        super(topicPartitionCount, useChangelog);
        this.topic = topic;
        this.slideMs = slideMs;
    }

    @Override
    WindowCounts createState(int partition, StateLog log) {
        return new WindowCounts(partition, log);
    }

    @Override
    void processItem(Object item) {
        PartialCount count = (PartialCount) item;
        if (!getState(JetJob.computePartition(count.key(), partitionCount)).addCount(count.key(), count.slide())) {
            reportLateItem();
        }
    }

    @Override
    public boolean tryProcessWatermark(Watermark watermark) {
        for (WindowCounts counts : ownedStates) {
            do {
                if (!drainOutput()) {
                    return false;
                }
            } while (counts.closeNextSlide(watermark.timestamp(), row -> enqueueRow(topic, counts, row.encodeAvro())));
        }
        // Expiring now, after the rows have been emitted, removes this work from the latency of the next slide.
        for (WindowCounts counts : ownedStates) {
            counts.advanceWindows(JobDefinition.computeWindowEnd(watermark.timestamp(), slideMs));
        }
        return true;
    }
}
