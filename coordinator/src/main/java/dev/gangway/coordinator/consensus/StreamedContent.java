package dev.gangway.coordinator.consensus;

import java.io.IOException;
import java.io.OutputStream;

/** Bytes that are produced on demand, because a copy of them may not fit into the heap. */
@FunctionalInterface
public interface StreamedContent {
    /** Writes the same bytes at each call, on any thread. Does not close {@code output}. */
    void writeTo(OutputStream output) throws IOException;
}
