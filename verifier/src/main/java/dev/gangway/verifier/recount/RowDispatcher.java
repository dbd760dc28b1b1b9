package dev.gangway.verifier.recount;

import dev.gangway.verifier.job.Job;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Passes each row of one topic to the parser of its definition. A count row's timestamp is its window end. */
final class RowDispatcher {
    private final List<Job.Window> windows;
    private final List<RowParser> parsers = new ArrayList<>();
    private final Violations violations;

    /** By partition, the index of the definition of its last row. */
    private final Int2IntOpenHashMap lastIndexes = new Int2IntOpenHashMap();

    RowDispatcher(Job job, KeyShare share, String topic, Exchanges exchanges, Violations violations) {
        this.violations = violations;
        windows = job.listWindows(topic);
        windows.forEach(window -> parsers.add(new RowParser(job, share, topic, window, exchanges, violations)));
        if (windows.isEmpty()) {
            parsers.add(new RowParser(job, share, topic, null, exchanges, violations));
        }
    }

    /** Returns the row's event time or window end. It skips a row whose definition is not known. */
    long addRow(LogRecord record) {
        if (windows.isEmpty()) {
            return parsers.get(0).addRow(record);
        }
        for (int index = windows.size() - 1; index >= 0; index--) {
            if (windows.get(index).range().containsTime(record.timestampMs())) {
                if (windows.size() > 1 && lastIndexes.put(record.partition(), index) > index) {
                    violations.addViolation(Violation.WINDOW_OUT_OF_ORDER, record.topic(), record::describeLocation);
                }
                return parsers.get(index).addRow(record);
            }
        }
        return record.timestampMs();
    }
}
