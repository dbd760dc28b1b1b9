package dev.gangway.bridge;

import dev.gangway.runtime.SuccessorNames;
import java.util.Comparator;
import java.util.Optional;

/** Names the successor of an export's source. It uses the topic names, so it needs neither a coordinator nor another role. */
final class SuccessorMonitor {
    static final long INTERVAL_MS = 5_000;

    private final Endpoint source;
    private boolean hasReported;

    SuccessorMonitor(Endpoint source) {
        this.source = source;
    }

    /** The export continues, since a worker that is cut off may still write the old topic. */
    void reportSuccessor() {
        if (hasReported) {
            return;
        }
        String topic = source.getTopic();
        Optional<String> successor = source.listTopics().stream()
                .filter(name -> SuccessorNames.removeSuffix(name).equals(SuccessorNames.removeSuffix(topic))
                        && SuccessorNames.readNumber(name) > SuccessorNames.readNumber(topic))
                .min(Comparator.comparingInt(SuccessorNames::readNumber));
        hasReported = successor.isPresent();
        successor.ifPresent(name -> Sessions.printStatus(source + " has the successor topic=" + name
                + ", which gets the new rows; start an export of that, and see `gangway job status` for the overlap"));
    }
}
