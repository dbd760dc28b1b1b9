package dev.gangway.simulatedruntime;

import dev.gangway.runtime.EventLoop;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The simulated clock and its pending events. Events with equal times run in the order in which they were added. */
final class EventQueue {
    /** Longer delays are clamped, so that an event time cannot overflow. */
    private static final long MAX_DELAY_NS = Long.MAX_VALUE / 2;
    /** More events than this at one instant indicate a loop that waits for time to pass without yielding. */
    private static final long MAX_EVENTS_PER_INSTANT = 10_000_000;

    private final PriorityQueue<Event> pendingEvents = new PriorityQueue<>();
    private long timeNs;
    private long nextSequenceNumber;
    private long eventCount;
    private long eventCountAtInstant;

    long getTimeNs() {
        return timeNs;
    }

    long getCurrentTimeMs() {
        return Simulator.START_TIME_MS + TimeUnit.NANOSECONDS.toMillis(timeNs);
    }

    long getEventCount() {
        return eventCount;
    }

    EventLoop.Timer scheduleAction(long delayNs, Runnable action) {
        Event event = new Event(timeNs + Math.min(Math.max(delayNs, 0), MAX_DELAY_NS), nextSequenceNumber++, action);
        pendingEvents.add(event);
        return event;
    }

    void skipTime(long durationNs) {
        timeNs += durationNs;
    }

    /** If no event is due by {@code deadlineNs}, advances the clock to it and returns false. */
    boolean runNextEvent(long deadlineNs) {
        Event event = pendingEvents.peek();
        if (event == null || event.timeNs > deadlineNs) {
            timeNs = deadlineNs;
            return false;
        }
        pendingEvents.remove();
        eventCountAtInstant = event.timeNs == timeNs ? eventCountAtInstant + 1 : 0;
        if (eventCountAtInstant > MAX_EVENTS_PER_INSTANT) {
            throw new IllegalStateException("livelock: " + eventCountAtInstant + " events ran without time advancing");
        }
        timeNs = Math.max(timeNs, event.timeNs);
        if (event.action != null) {
            eventCount++;
            event.action.run();
        }
        return true;
    }

    private static final class Event implements Comparable<Event>, EventLoop.Timer {
        private final long timeNs;
        private final long sequenceNumber;
        private @Nullable Runnable action;

        Event(long timeNs, long sequenceNumber, Runnable action) {
            this.timeNs = timeNs;
            this.sequenceNumber = sequenceNumber;
            this.action = action;
        }

        @Override
        public void cancel() {
            action = null;
        }

        @Override
        public int compareTo(Event other) {
            return timeNs != other.timeNs
                    ? Long.compare(timeNs, other.timeNs)
                    : Long.compare(sequenceNumber, other.sequenceNumber);
        }
    }
}
