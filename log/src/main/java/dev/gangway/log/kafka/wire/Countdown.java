package dev.gangway.log.kafka.wire;

/** Runs an action once all parts of a request are complete. The creator is the first part. */
public final class Countdown {
    private final Runnable action;
    private int pendingPartCount = 1;

    public Countdown(Runnable action) {
        this.action = action;
    }

    public void addPart() {
        pendingPartCount++;
    }

    public void completePart() {
        if (--pendingPartCount == 0) {
            action.run();
        }
    }
}
