package dev.gangway.operators.correction;

import dev.gangway.operators.state.ChangelogRange;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.StateEntry;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the first {@link LateKey}s of some rounds, as many as fit into a memory budget. */
final class LateKeyScan {
    /** A {@link LateKey}, its buffer and its tree node, and the {@link KeyHistory} that it will need. */
    private static final int KEY_OVERHEAD_BYTES = 384;

    private final CorrectionRules rules;
    private final EntrySource entries;
    private final @Nullable LateKey correctedKey;
    private final MemoryAccount memory;
    private final long maxBytes;
    private final NavigableSet<LateKey> lateKeys = new TreeSet<>(LateKey.ORDER);

    private long endTime;

    /** The first key that did not fit. */
    private @Nullable LateKey omittedKey;

    /** It finds only those after {@code correctedKey}. The times are round boundaries. */
    LateKeyScan(
            CorrectionRules rules,
            ChangelogRange.Source changelog,
            long fromTime,
            long toTime,
            @Nullable LateKey correctedKey,
            MemoryAccount memory,
            long maxBytes) {
        this.rules = rules;
        entries = new FetchedEntries(changelog, fromTime, toTime);
        endTime = toTime;
        this.correctedKey = correctedKey;
        this.memory = memory;
        this.maxBytes = maxBytes;
    }

    /** Returns whether the scan is complete. */
    boolean scanEntries(WorkBudget work) {
        while (work.isAvailable()) {
            StateEntry entry = entries.peekEntry(work);
            if (entry == null) {
                return entries.isFinished();
            } else if (entry.getTime() >= endTime) {
                return true;
            }
            work.chargeScans(1);
            if (rules.isCorrectable(entry) && rules.findFirstWindowEnd(entry) <= rules.findLastWindowEnd(entry)) {
                work.chargeEntries(1);
                addKey(new LateKey(
                        rules.findRoundEnd(entry.getTime()),
                        CorrectionRules.wrapKey(entries.getArray(), entry.getKeyOffset()),
                        rules.findFirstWindowEnd(entry),
                        rules.findLastWindowEnd(entry)));
            }
            entries.removeEntry();
        }
        return false;
    }

    /** The key of {@code found} is a view of a batch. */
    private void addKey(LateKey found) {
        if ((correctedKey != null && LateKey.ORDER.compare(found, correctedKey) <= 0)
                || (omittedKey != null && LateKey.ORDER.compare(found, omittedKey) >= 0)) {
            return;
        }
        LateKey known = lateKeys.floor(found);
        if (known != null && LateKey.ORDER.compare(known, found) == 0) {
            if (!known.containsWindowEnds(found)) {
                lateKeys.remove(known);
                lateKeys.add(known.includeWindowEnds(found));
            }
            return;
        }
        lateKeys.add(found.copyKey());
        endTime = Math.min(endTime, found.roundEnd() + (rules.countRoundsPerRun() - 1) * rules.getIntervalMs());
        memory.addBytes(KEY_OVERHEAD_BYTES + found.key().remaining());
        if (memory.getUsedBytes() > maxBytes && lateKeys.size() > 1) {
            omittedKey = lateKeys.last();
            lateKeys.remove(omittedKey);
            endTime = omittedKey.roundEnd();
            memory.addBytes(-(KEY_OVERHEAD_BYTES + omittedKey.key().remaining()));
        }
    }

    /** In {@link LateKey#ORDER}. */
    List<LateKey> listKeys() {
        return List.copyOf(lateKeys);
    }

    /** The first round that may have a late key after those of {@link #listKeys}. */
    long findNextRoundEnd() {
        return omittedKey == null ? endTime + rules.getIntervalMs() : omittedKey.roundEnd();
    }
}
