package dev.gangway.verifier.latency;

/** The time at which a fault was injected. */
public record Fault(long timeMs, String label) {
    /** Parses epoch milliseconds, optionally followed by a space and a label. */
    public static Fault parseFault(String line) {
        String[] fields = line.strip().split("\\s+", 2);
        if (!fields[0].matches("\\d{1,18}")) {
            throw new IllegalArgumentException("fault '" + line + "' must start with a time in epoch milliseconds");
        }
        return new Fault(Long.parseLong(fields[0]), fields.length > 1 ? fields[1] : "fault");
    }
}
