package dev.gangway.coordinator.topic;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.LogSession;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.GroupOffsets;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.control.ConsumerOffset;
import dev.gangway.protocol.control.CoordinatorMessage.Reply;
import dev.gangway.protocol.control.NodeMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Answers the requests that log nodes forward for Kafka clients: topic changes and consumer groups. Every successful
 * answer, that of a read too, follows a commit, so a deposed leader gives none.
 */
public final class KafkaRequestHandler {
    private static final int MAX_GROUP_COUNT = 1000;

    private static final long MAX_OFFSET_BYTES = 32 << 20;
    private static final int BYTES_PER_OFFSET = 48;
    /** At a limit, groups that have not committed for this long are evicted. */
    private static final long GROUP_RETENTION_MS = TimeUnit.DAYS.toMillis(7);

    private final LeaderClock clock;
    private final MetadataStore store;

    public KafkaRequestHandler(LeaderClock clock, MetadataStore store) {
        this.clock = clock;
        this.store = store;
    }

    /** Ignores messages that are not requests. */
    public void handleMessage(LogSession session, NodeMessage message) {
        if (message instanceof NodeMessage.CreateTopic request) {
            executeRequest(session, request.requestId(), () -> createTopic(request));
        } else if (message instanceof NodeMessage.DeleteTopic request) {
            executeRequest(session, request.requestId(), () -> deleteTopic(request));
        } else if (message instanceof NodeMessage.CommitOffsets request) {
            executeRequest(session, request.requestId(), () -> commitOffsets(request));
        } else if (message instanceof NodeMessage.FetchOffsets request) {
            executeRequest(session, request.requestId(), List::of, () -> fetchOffsets(request));
        } else if (message instanceof NodeMessage.StoreMembership request) {
            executeRequest(
                    session,
                    request.requestId(),
                    () -> List.of(new Change.PutGroupMembership(request.consumerGroup(), request.membership())));
        }
    }

    private void executeRequest(LogSession session, long requestId, Supplier<List<Change>> decision) {
        executeRequest(session, requestId, decision, () -> new Reply(requestId, Reply.Status.OK, "", List.of()));
    }

    private void executeRequest(
            LogSession session, long requestId, Supplier<List<Change>> decision, Supplier<Reply> result) {
        try {
            if (store.isBacklogged()) {
                throw new AdminException(Kind.UNAVAILABLE, "the metadata log is backlogged");
            }
            store.proposeChanges(decision.get(), () -> session.sendMessage(result.get()));
        } catch (AdminException e) {
            Reply.Status status =
                    switch (e.getError().kind()) {
                        case CONFLICT -> Reply.Status.ALREADY_EXISTS;
                        case NOT_FOUND -> Reply.Status.NOT_FOUND;
                        case UNAVAILABLE, NOT_LEADER -> Reply.Status.UNAVAILABLE;
                        case INVALID, REFUSED_FOR_SLOTS, JOB_FAILED -> Reply.Status.INVALID;
                    };
            session.sendMessage(new Reply(requestId, status, e.getError().message(), List.of()));
        }
    }

    private List<Change> createTopic(NodeMessage.CreateTopic request) {
        Transaction transaction = store.beginTransaction();
        TopicOperations.createInputTopic(
                transaction,
                new AdminRequest.CreateTopic(
                        "",
                        request.name(),
                        request.partitionCount(),
                        request.retentionMs() < 0 ? null : request.retentionMs(),
                        request.retentionBytes() < 0 ? null : request.retentionBytes(),
                        null));
        return request.validateOnly() ? List.of() : transaction.getChanges();
    }

    private List<Change> deleteTopic(NodeMessage.DeleteTopic request) {
        Transaction transaction = store.beginTransaction();
        try {
            TopicOperations.deleteTopic(transaction, request.name());
        } catch (AdminException e) {
            // Kafka has no error for a topic in use, and ALREADY_EXISTS would mislead.
            throw e.getError().kind() == Kind.CONFLICT
                    ? new AdminException(Kind.INVALID, e.getError().message())
                    : e;
        }
        return transaction.getChanges();
    }

    private List<Change> commitOffsets(NodeMessage.CommitOffsets request) {
        if (request.consumerGroup().length() > ConsumerOffset.MAX_GROUP_ID_LENGTH) {
            throw new AdminException(
                    Kind.INVALID, "a group id has at most " + ConsumerOffset.MAX_GROUP_ID_LENGTH + " characters");
        }
        request.offsets().forEach(this::validateOffset);
        if (request.offsets().isEmpty()) {
            return List.of();
        }
        GroupOffsets update = new GroupOffsets(request.consumerGroup(), clock.getWallClockMs(), request.offsets());
        List<Change> changes = new ArrayList<>();
        GroupOffsets current = store.getProposed().findConsumerGroup(update.name());
        if (current == null || estimateBytes(current.mergeOffsets(update)) > estimateBytes(current)) {
            changes.addAll(expireGroups(update, current == null));
        }
        changes.add(new Change.CommitOffsets(update));
        return changes;
    }

    /** Returns the deletions that keep the offsets within their limits. */
    private List<Change> expireGroups(GroupOffsets update, boolean newGroup) {
        Collection<GroupOffsets> groups = store.getProposed().getConsumerGroups();
        int groupCount = groups.size() + (newGroup ? 1 : 0);
        long byteCount = estimateBytes(update)
                + groups.stream().mapToLong(KafkaRequestHandler::estimateBytes).sum();
        Iterator<GroupOffsets> expired = groups.stream()
                .filter(group -> update.commitTimeMs() - group.commitTimeMs() > GROUP_RETENTION_MS
                        && !group.name().equals(update.name()))
                .sorted(Comparator.comparingLong(GroupOffsets::commitTimeMs))
                .iterator();
        List<Change> deletions = new ArrayList<>();
        while (groupCount > MAX_GROUP_COUNT || byteCount > MAX_OFFSET_BYTES) {
            if (!expired.hasNext()) {
                throw new AdminException(
                        Kind.INVALID,
                        "consumer offsets are limited to " + MAX_GROUP_COUNT + " groups and " + MAX_OFFSET_BYTES
                                + " bytes");
            }
            GroupOffsets group = expired.next();
            deletions.add(new Change.DeleteConsumerGroup(group.name()));
            groupCount--;
            byteCount -= estimateBytes(group);
        }
        return deletions;
    }

    private static long estimateBytes(GroupOffsets group) {
        return group.offsets().stream()
                .mapToLong(offset -> BYTES_PER_OFFSET + offset.metadata().length())
                .sum();
    }

    private void validateOffset(ConsumerOffset offset) {
        Topic topic = store.getProposed().findTopic(offset.topicId());
        if (topic == null
                || offset.partition() < 0
                || offset.partition() >= topic.info().partitionCount()) {
            throw new AdminException(
                    Kind.NOT_FOUND, "topicId=" + offset.topicId() + " has no partition=" + offset.partition());
        }
        if (offset.metadata() == null || offset.metadata().length() > ConsumerOffset.MAX_METADATA_LENGTH) {
            throw new AdminException(
                    Kind.INVALID, "offset metadata has at most " + ConsumerOffset.MAX_METADATA_LENGTH + " characters");
        }
    }

    private Reply fetchOffsets(NodeMessage.FetchOffsets request) {
        GroupOffsets group = store.getCommitted().findConsumerGroup(request.consumerGroup());
        return new Reply(
                request.requestId(),
                Reply.Status.OK,
                "",
                group == null ? List.of() : group.offsets(),
                store.getCommitted().findGroupMembership(request.consumerGroup()));
    }
}
