package dev.gangway.log.storage;

/** Reserves the memory for an entry that is larger than its reader has expected. */
public interface ReadResizer {
    /** For a reader that keeps no data after its callback, or that has a permit. */
    ReadResizer UNLIMITED = (byteCount, onGranted) -> true;

    /** After false, the read continues with {@code onGranted}, or never if its reader has ended. */
    boolean resize(int byteCount, Runnable onGranted);
}
