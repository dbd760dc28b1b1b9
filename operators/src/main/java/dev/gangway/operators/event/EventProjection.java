package dev.gangway.operators.event;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.DecodedEvent;

/** Selects what one receiving stage needs of an event. It runs at the source, so that no other field is shuffled. */
public interface EventProjection {
    /** Appends a key, a tuple, or a missing key if the stage skips the event. */
    void projectEvent(DecodedEvent event, ByteWriter record, EventProblems problems);
}
