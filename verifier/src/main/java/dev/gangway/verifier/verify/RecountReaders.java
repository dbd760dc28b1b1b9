package dev.gangway.verifier.verify;

import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.kafka.Consumers;
import dev.gangway.verifier.kafka.TopicReader;
import dev.gangway.verifier.recount.Parallel;
import dev.gangway.verifier.recount.Recount;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** The readers that feed a recount. Each method returns when all of its readers have finished. */
final class RecountReaders implements AutoCloseable {
    private final List<TopicReader> inputReaders = new ArrayList<>();
    private final List<TopicReader> rowReaders = new ArrayList<>();
    private final List<TopicReader> exceptionReaders = new ArrayList<>();
    private final Parallel parallel;

    RecountReaders(Consumers consumers, Job job, Recount recount, Parallel parallel, int readersPerTopic) {
        this.parallel = parallel;
        for (int index = 0; index < readersPerTopic; index++) {
            exceptionReaders.add(createReader(consumers, recount, job.exceptionsTopic(), index, readersPerTopic));
            inputReaders.add(createReader(consumers, recount, job.source().topic(), index, readersPerTopic));
            for (String topic : job.listResultTopics()) {
                rowReaders.add(createReader(consumers, recount, topic, index, readersPerTopic));
            }
        }
    }

    private static TopicReader createReader(
            Consumers consumers, Recount recount, String topic, int shareIndex, int shareCount) {
        return new TopicReader(consumers, topic, shareIndex, shareCount, recount.createSink(topic)::addRecord);
    }

    /** Reads every exception row before these offsets, and allows unique and count rows up to them. */
    void extendOutput(Map<TopicPartition, Long> endOffsets) {
        rowReaders.forEach(reader -> reader.setEndOffsets(endOffsets));
        exceptionReaders.forEach(reader -> reader.setEndOffsets(endOffsets));
        parallel.runEach(exceptionReaders, reader -> reader.readThrough(Recount.END_MS));
    }

    void extendInput(Map<TopicPartition, Long> endOffsets) {
        inputReaders.forEach(reader -> reader.setEndOffsets(endOffsets));
    }

    long findInputProgressMs() {
        return findProgressMs(inputReaders);
    }

    long findRowProgressMs() {
        return findProgressMs(rowReaders);
    }

    void readInputThrough(long timeMs) {
        parallel.runEach(inputReaders, reader -> reader.readThrough(timeMs));
    }

    void readRowsThrough(long timeMs) {
        parallel.runEach(rowReaders, reader -> reader.readThrough(timeMs));
    }

    private static long findProgressMs(List<TopicReader> readers) {
        return readers.stream().mapToLong(TopicReader::findProgressMs).reduce(Recount.END_MS, Math::min);
    }

    @Override
    public void close() {
        parallel.runEach(exceptionReaders, TopicReader::close);
        parallel.runEach(inputReaders, TopicReader::close);
        parallel.runEach(rowReaders, TopicReader::close);
    }
}
