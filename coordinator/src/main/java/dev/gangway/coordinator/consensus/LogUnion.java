package dev.gangway.coordinator.consensus;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The most complete log without a gap that the intact parts of several replicas form. It has no I/O.
 *
 * <p>By Raft's log matching property, a replica that holds an entry of term T at index N has the log of that term's
 * leader up to N. So its entry at any index K up to N precedes the entry (T, K + 1), whichever replica holds that one.
 * An entry of a deposed leader therefore never fills a gap in a later leader's log.
 *
 * @param snapshot null if {@code position} is empty
 * @param commands those after {@code snapshot}; the last ones may be uncommitted
 */
record LogUnion(RaftPosition position, @Nullable StoredContent snapshot, List<StoredContent> commands) {
    private static final LogUnion EMPTY = new LogUnion(RaftPosition.EMPTY, null, List.of());

    private record TermIndex(long term, long index) {}

    /** An entry to which an unbroken sequence leads from the snapshot, which itself has no predecessor. */
    private record Link(StoredLog.Entry entry, @Nullable Link predecessor) {}

    /** The entries of one replica. */
    private record Replica(Map<Long, Long> termsByIndex, Map<Long, Long> lastIndexesByTerm) {
        static Replica indexEntries(StoredLog log) {
            Replica replica = new Replica(new HashMap<>(), new HashMap<>());
            for (StoredLog.Entry entry : log.entries()) {
                replica.termsByIndex.put(entry.index(), entry.term());
                replica.lastIndexesByTerm.put(entry.term(), entry.index());
            }
            return replica;
        }

        @Nullable
        TermIndex findPredecessor(StoredLog.Entry entry) {
            long index = entry.index() - 1;
            Long term = termsByIndex.get(index);
            return term != null && lastIndexesByTerm.getOrDefault(entry.term(), -1L) >= index
                    ? new TermIndex(term, index)
                    : null;
        }
    }

    /** {@code logs} must belong to one cluster. */
    static LogUnion mergeLogs(Collection<StoredLog> logs) {
        return logs.stream().collect(Collectors.groupingBy(StoredLog::groupId)).entrySet().stream()
                .map(group -> mergeGroup(group.getKey(), group.getValue()))
                .filter(union -> !union.position().equals(RaftPosition.EMPTY))
                .max(Comparator.comparing(LogUnion::position))
                .orElse(EMPTY);
    }

    private static LogUnion mergeGroup(UUID groupId, List<StoredLog> logs) {
        StoredLog.Entry snapshot = logs.stream()
                .map(StoredLog::snapshot)
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(StoredLog.Entry::index))
                .orElse(null);
        if (snapshot == null) {
            return EMPTY;
        }
        Link last = findLastLink(snapshot, logs);
        Deque<StoredContent> commands = new ArrayDeque<>();
        for (Link link = last; link.predecessor() != null; link = link.predecessor()) {
            if (link.entry().content() != null) {
                commands.addFirst(link.entry().content());
            }
        }
        RaftPosition position = RaftPosition.createInGroup(
                groupId, last.entry().term(), last.entry().index());
        return new LogUnion(position, snapshot.content(), List.copyOf(commands));
    }

    private static Link findLastLink(StoredLog.Entry snapshot, List<StoredLog> logs) {
        List<Replica> replicas = logs.stream().map(Replica::indexEntries).toList();
        List<StoredLog.Entry> entries = logs.stream()
                .flatMap(log -> log.entries().stream())
                .filter(entry -> entry.index() > snapshot.index() && entry.term() >= snapshot.term())
                .sorted(Comparator.comparingLong(StoredLog.Entry::term).thenComparingLong(StoredLog.Entry::index))
                .toList();
        Map<TermIndex, Link> links = new HashMap<>();
        Link first = new Link(snapshot, null);
        Link last = first;
        for (StoredLog.Entry entry : entries) {
            Link predecessor = entry.index() == snapshot.index() + 1
                    ? first
                    : replicas.stream()
                            .map(replica -> links.get(replica.findPredecessor(entry)))
                            .filter(Objects::nonNull)
                            .findFirst()
                            .orElse(null);
            if (predecessor != null) {
                last = new Link(entry, predecessor);
                links.put(new TermIndex(entry.term(), entry.index()), last);
            }
        }
        return last;
    }
}
