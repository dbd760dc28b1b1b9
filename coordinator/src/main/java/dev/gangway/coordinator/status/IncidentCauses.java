package dev.gangway.coordinator.status;

import java.util.ArrayList;
import java.util.List;

/** The detail of an incident: its first cause, then its latest ones. The current cause of an open incident is the last. */
final class IncidentCauses {
    private static final String SEPARATOR = "; then ";
    private static final int MAX_CAUSE_COUNT = 4;

    private IncidentCauses() {}

    /** {@code cause} replaces a later cause that is equal up to its first comma or colon, and any that explains nothing. */
    static String addCause(String detail, String cause) {
        List<String> causes = splitCauses(detail);
        if (detail.endsWith(cause)
                || (TimelinessReader.isUnexplained(cause)
                        && TimelinessReader.isUnexplained(causes.get(causes.size() - 1)))) {
            return detail;
        }
        causes.subList(1, causes.size()).removeIf(other -> readPrefix(other).equals(readPrefix(cause)));
        causes.removeIf(TimelinessReader::isUnexplained);
        if (!causes.equals(List.of(cause))) {
            causes.add(cause);
        }
        while (causes.size() > MAX_CAUSE_COUNT) {
            causes.remove(1);
        }
        return String.join(SEPARATOR, causes);
    }

    /** Every delay ends with a catch-up, so an incident that has ended lists it only as its sole cause. */
    static String removeCatchUp(String detail) {
        List<String> causes = splitCauses(detail);
        causes.subList(1, causes.size()).removeIf(cause -> cause.startsWith(TimelinessReader.CATCHING_UP));
        return String.join(SEPARATOR, causes);
    }

    private static List<String> splitCauses(String detail) {
        return new ArrayList<>(List.of(detail.split(SEPARATOR, -1)));
    }

    private static String readPrefix(String cause) {
        return cause.split("[,:]", 2)[0];
    }
}
