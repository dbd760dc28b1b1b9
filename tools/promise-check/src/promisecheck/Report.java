package promisecheck;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Counts the checks and violations of each promise, and prints the first violations. */
final class Report {
    private static final int PRINTED_VIOLATION_LIMIT = 5;

    private final Map<String, Long> checkCounts = new TreeMap<>();
    private final Map<String, Long> violationCounts = new TreeMap<>();

    final boolean isHostBusy;
    private boolean hasViolations;

    Report(boolean isHostBusy) {
        this.isHostBusy = isHostBusy;
    }

    static void printLine(String format, Object... arguments) {
        System.out.println(System.currentTimeMillis() + " " + format.formatted(arguments));
    }

    synchronized void checkPromise(String promise, boolean isKept, Supplier<String> detail) {
        hasViolations |= !isKept;
        countCheck(promise, isKept, detail);
    }

    /** For a promise that a lack of CPU can break. On a busy host its violations are only printed. */
    synchronized void checkTiming(String promise, boolean isKept, Supplier<String> detail) {
        hasViolations |= !isKept && !isHostBusy;
        countCheck(isHostBusy ? promise + " (not enforced)" : promise, isKept, detail);
    }

    private void countCheck(String promise, boolean isKept, Supplier<String> detail) {
        checkCounts.merge(promise, 1L, Long::sum);
        if (!isKept && violationCounts.merge(promise, 1L, Long::sum) <= PRINTED_VIOLATION_LIMIT) {
            printLine("VIOLATION %s: %s", promise, detail.get());
        }
    }

    synchronized boolean hasViolations() {
        return hasViolations;
    }

    synchronized void printSummary() {
        checkCounts.forEach((promise, checkCount) -> System.out.printf(
                "  %9d checks %7d violations  %s%n", checkCount, violationCounts.getOrDefault(promise, 0L), promise));
    }
}
