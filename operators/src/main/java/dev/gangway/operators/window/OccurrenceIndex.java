package dev.gangway.operators.window;

import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.EntryCursor;
import dev.gangway.operators.state.LogIndex;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.StateLimitException;

/** Finds the newest occurrence of a pair of a key and a value, and appends the next one. */
final class OccurrenceIndex extends LogIndex {
    /** The value of an entry that changes no distinct count. No position is negative. */
    static final long NO_OCCURRENCE = -1;

    private static final long ADDRESS_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** The probe for a new pair ends at an empty slot. */
    private static final int PROBE_LENGTH = 8;

    private final OccurrenceLog log;

    OccurrenceIndex(OccurrenceLog log, MemoryAccount memory) {
        super(log, memory);
        this.log = log;
    }

    private static int computeHash(int keyAddress, byte[] value, int offset) {
        long valueHash = Key.computeHash(value, offset, Key.getEncodedLength(value, offset));
        return truncateHash((int) (((valueHash + keyAddress) * ADDRESS_MULTIPLIER) >>> Integer.SIZE));
    }

    /**
     * Consumes the value at the payload start of each of the {@code entries}, which have their addresses.
     *
     * @param positions receives the occurrence of entry i at the index {@code firstIndex + i * stride}
     */
    void appendOccurrences(EntryBatch entries, byte[] array, long[] positions, int firstIndex, int stride) {
        if (!sweepAheadOfTail()) {
            throw new StateLimitException("a distinct count of one key group has more than " + MAX_LOG_SPAN
                    + " bytes; shorten the window sizes or raise max_parallelism");
        }
        int[] hashes = entries.hashes;
        for (int entry = 0; entry < entries.entryCount; entry++) {
            hashes[entry] = computeHash(entries.addresses[entry], array, entries.payloadStarts[entry]);
        }
        prefetchSlots(hashes, 0, entries.entryCount, PROBE_LENGTH);
        prefetchCandidates(hashes, entries.entryCount, entries.prefetchPositions);
        for (int entry = 0; entry < entries.entryCount; entry++) {
            int offset = entries.payloadStarts[entry];
            entries.payloadStarts[entry] += Key.getEncodedLength(array, offset);
            positions[firstIndex + entry * stride] =
                    Key.isMissing(array, offset) ? NO_OCCURRENCE : appendOccurrence(entries, entry, array, offset);
        }
    }

    /** Loads the first live occurrence with each hash, which is almost always the pair's. */
    private void prefetchCandidates(int[] hashes, int hashCount, long[] positions) {
        int candidateCount = 0;
        for (int entry = 0; entry < hashCount; entry++) {
            long[] segment = getSegment(hashes[entry]);
            int index = getHomeIndex(segment, hashes[entry]);
            while (segment[index] != 0 && getHash(segment[index]) != hashes[entry]) {
                index = getNextIndex(segment, index);
            }
            if (segment[index] != 0 && decodePosition(segment[index]) < log.getTailPosition()) {
                positions[candidateCount++] = decodePosition(segment[index]);
            }
        }
        log.prefetchOccurrences(positions, candidateCount);
    }

    private long appendOccurrence(EntryBatch entries, int entry, byte[] value, int offset) {
        int hash = entries.hashes[entry];
        long increment = entries.increments[entry];
        long latenessMs = Increments.isLate(increment) ? Increments.getLatenessMs(increment) : 0;
        long[] segment = getSegment(hash);
        int index = findSlot(segment, hash, entries.addresses[entry], value, offset);
        long previousPosition = 0;
        if (segment[index] == 0) {
            index = claimSlot(segment, hash, index);
            segment = getSegment(hash);
        } else {
            previousPosition = decodePosition(segment[index]);
            if (log.getEventTime(previousPosition) >= entries.times[entry] - latenessMs) {
                // Every window that contains this event also contains that one.
                return NO_OCCURRENCE;
            }
        }
        long position = log.appendOccurrence(
                entries.times[entry], latenessMs, previousPosition, entries.addresses[entry], value, offset);
        segment[index] = encodeSlot(hash, position);
        return position;
    }

    /** Returns the index of the pair's slot, or else that of an empty slot. */
    private int findSlot(long[] segment, int hash, int keyAddress, byte[] value, int offset) {
        int index = getHomeIndex(segment, hash);
        for (long slot = segment[index]; slot != 0; slot = segment[index]) {
            if (getHash(slot) == hash
                    && decodePosition(slot) < log.getTailPosition()
                    && log.hasPair(decodePosition(slot), keyAddress, value, offset)) {
                break;
            }
            index = getNextIndex(segment, index);
        }
        return index;
    }

    /** Removes the occurrences with an effective time of at least {@code time}. No window contains them. */
    void truncateFrom(long time) {
        OccurrenceLog.Cursor cursor = log.createCursor();
        cursor.seekTime(time);
        long newTail = cursor.getPosition();
        for (; cursor.getTime() != EntryCursor.END_TIME; cursor.moveToNext()) {
            // A pair's slot points to the last of its occurrences; the first removed one knows what to restore.
            long previous = log.getPreviousPosition(cursor.getPosition());
            if (previous < newTail) {
                int hash = computeHash(cursor.getKeyAddress(), cursor.getArray(), cursor.getValueOffset());
                long[] segment = getSegment(hash);
                int index = findSlot(segment, hash, cursor.getKeyAddress(), cursor.getArray(), cursor.getValueOffset());
                segment[index] = encodeSlot(hash, Math.max(previous, log.getHeadPosition() - 1));
            }
        }
        log.truncateFrom(time);
    }

    void releaseBefore(long time) {
        log.releaseBefore(time);
        shrinkSegment(log.getEntryCount());
    }
}
