package dev.gangway.protocol.control;

/**
 * A consumer group that has members or committed offsets.
 *
 * @param protocolType empty unless it has members
 */
public record GroupListing(String name, String protocolType, boolean hasMembers) {
    /** The most groups in one reply. */
    public static final int PAGE_SIZE = 1024;
}
