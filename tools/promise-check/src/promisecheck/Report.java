package promisecheck;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Counts the checks and violations of each promise, and prints the first violations. */
final class Report {
    private static final int PRINTED_VIOLATION_LIMIT = 5;

    private final Map<String, Long> checkCounts = new TreeMap<>();
    private final Map<String, Long> violationCounts = new TreeMap<>();

    static void printLine(String format, Object... arguments) {
        System.out.println(System.currentTimeMillis() + " " + format.formatted(arguments));
    }

    synchronized void checkPromise(String promise, boolean isKept, Supplier<String> detail) {
        checkCounts.merge(promise, 1L, Long::sum);
        if (!isKept && violationCounts.merge(promise, 1L, Long::sum) <= PRINTED_VIOLATION_LIMIT) {
            printLine("VIOLATION %s: %s", promise, detail.get());
        }
    }

    synchronized boolean hasViolations() {
        return !violationCounts.isEmpty();
    }

    synchronized void printSummary() {
        checkCounts.forEach((promise, checkCount) -> System.out.printf(
                "  %9d checks %7d violations  %s%n", checkCount, violationCounts.getOrDefault(promise, 0L), promise));
    }
}
