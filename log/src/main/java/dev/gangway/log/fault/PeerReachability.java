package dev.gangway.log.fault;

import static dev.gangway.log.fault.FaultDetector.NO_SILENCE;
import static dev.gangway.log.fault.PeerPresence.RECONNECT_THRESHOLD_MS;
import static dev.gangway.log.fault.PeerPresence.SILENCE_THRESHOLD_MS;

import dev.gangway.log.replication.NodeReport;

/**
 * Whether another log node is silent, and since when. It is silent only if no node has contact with it, so the nodes relay
 * their latest contact and the start of the silence. Each hop makes a contact older and a start younger, so neither
 * can circulate.
 *
 * <p>A silence is detected in running time, so that this node's pause causes none. Its start is a monotonic time, so that
 * a later pause does not move it.
 */
final class PeerReachability {
    private static final long NONE = Long.MIN_VALUE;

    private final PauseDetector clock;
    private Contact contact = new Contact(NONE, 0, 0, false, false);
    private long contactRunningMs;
    private long answerRunningMs;
    private long startMs = NONE;
    private long closedIncarnation;

    /**
     * An answer of the peer's process, or with {@code ended} a close or refusal by its host.
     *
     * @param timeMs a monotonic time at or before the contact
     * @param incarnation that of the last answer, or 0
     * @param closed whether a node saw the ended process's connections close
     */
    record Contact(long timeMs, long incarnation, long peerRunningTimeMs, boolean ended, boolean closed) {}

    PeerReachability(PauseDetector clock) {
        this.clock = clock;
        contactRunningMs = clock.getRunningTimeMs();
        answerRunningMs = contactRunningMs;
    }

    Contact createEndContact(boolean refused) {
        return new Contact(
                clock.getTimeMs(),
                contact.incarnation(),
                contact.peerRunningTimeMs(),
                true,
                !refused || contact.closed());
    }

    /** The contact in an answer to the ping at {@code pingSentMs}. */
    static Contact createRelayedContact(NodeReport.PeerState state, long pingSentMs) {
        // The age is a difference of truncated times, so it may be up to 1 ms too small.
        long timeMs = state.contactAgeMs() == Long.MAX_VALUE ? NONE : pingSentMs - state.contactAgeMs() - 1;
        return new Contact(timeMs, state.incarnation(), state.runningTimeMs(), state.ended(), state.closed());
    }

    boolean isNewerContact(Contact other) {
        return other.timeMs() > contact.timeMs();
    }

    boolean isSameProcess(Contact other) {
        return !other.ended() && other.incarnation() == contact.incarnation();
    }

    /** Whether a relayed contact shows that the silent process is gone, with no close that a node has seen. */
    boolean isReplacedBy(Contact other) {
        return isSilent() && other.timeMs() > startMs && !isSameProcess(other) && !other.closed();
    }

    /**
     * Returns for how long both nodes ran without an answer, which is the duration of a network partition or a restart. A
     * pause of either node adds nothing: its kernel keeps accepting connections and data.
     */
    long recordContact(Contact newContact, boolean relayed) {
        long ageMs = relayed ? clock.getTimeMs() - newContact.timeMs() : 0;
        contactRunningMs = Math.max(contactRunningMs, clock.getRunningTimeMs() - ageMs);
        if (!relayed && newContact.closed() && !contact.ended() && startMs == NONE) {
            closedIncarnation = newContact.incarnation();
        }
        long unreachableMs = 0;
        if (!newContact.ended()) {
            unreachableMs = contactRunningMs - answerRunningMs;
            answerRunningMs = contactRunningMs;
        }
        if (isSameProcess(newContact)) {
            unreachableMs = Math.min(unreachableMs, newContact.peerRunningTimeMs() - contact.peerRunningTimeMs());
        }
        if (!relayed || newContact.timeMs() > startMs || newContact.ended() != contact.ended()) {
            startMs = NONE;
        }
        contact = new Contact(
                Math.max(contact.timeMs(), newContact.timeMs()),
                newContact.incarnation(),
                newContact.peerRunningTimeMs(),
                newContact.ended(),
                newContact.closed());
        return unreachableMs;
    }

    /** Adopts the earlier start that a node reports, unless that node has missed a later contact. */
    void mergeSilence(NodeReport.PeerState state) {
        if (state.silenceMs() != NO_SILENCE && state.ended() == contact.ended()) {
            long reportedStartMs = clock.getTimeMs() - state.silenceMs() + 1;
            if (reportedStartMs >= contact.timeMs()) {
                startMs = isSilent() ? Math.min(startMs, reportedStartMs) : reportedStartMs;
            }
        }
    }

    /** Begins a silence if the last contact is old enough. For an ended process, only the caller knows whether it matters. */
    void detectSilence() {
        long elapsedMs = clock.getRunningTimeMs() - contactRunningMs;
        if (startMs == NONE && elapsedMs > SILENCE_THRESHOLD_MS) {
            startMs = Math.max(contact.timeMs(), clock.getTimeMs() - elapsedMs);
        }
    }

    long getIncarnation() {
        return contact.incarnation();
    }

    /** The last process whose connections this node saw close before any silence, or 0. */
    long getClosedIncarnation() {
        return closedIncarnation;
    }

    boolean hasEnded() {
        return contact.ended();
    }

    /** Whether the process has ended, and its clients have seen their connections close. */
    boolean hasClosed() {
        return contact.ended() && contact.closed();
    }

    boolean isSilent() {
        if (!contact.ended()) {
            detectSilence();
        }
        return startMs != NONE;
    }

    /** The duration of the current silence, or {@code NO_SILENCE}. */
    long findSilenceMs() {
        return isSilent() ? clock.getTimeMs() - startMs : NO_SILENCE;
    }

    /**
     * Whether a process, if it is gone now, left without closing its connections, as at a power loss. One that has never
     * answered may merely be slow to start.
     */
    boolean mayBeUnreachable() {
        return isSilent() && (contact.incarnation() != 0 || findSilenceMs() > RECONNECT_THRESHOLD_MS);
    }

    NodeReport.PeerState createState(String peerId) {
        return new NodeReport.PeerState(
                peerId,
                contact.incarnation(),
                contact.peerRunningTimeMs(),
                contact.ended(),
                contact.closed(),
                contact.timeMs() == NONE ? Long.MAX_VALUE : clock.getTimeMs() - contact.timeMs(),
                findSilenceMs(),
                closedIncarnation);
    }
}
