package dev.gangway.coordinator.topic;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.LogSession;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.GroupOffsets;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.SizeLimits;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.request.RequestFailures;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.control.ConsumerOffset;
import dev.gangway.protocol.control.CoordinatorMessage.Reply;
import dev.gangway.protocol.control.GroupListing;
import dev.gangway.protocol.control.GroupMembership;
import dev.gangway.protocol.control.NodeMessage;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the requests that log nodes forward for Kafka clients: topic changes and consumer groups. Every final
 * answer, that of a read and a refusal too, follows a commit, so a deposed leader gives none.
 */
public final class KafkaRequestHandler {
    private static final Logger LOGGER = LoggerFactory.getLogger(KafkaRequestHandler.class);
    private static final long WARNING_INTERVAL_MS = 10_000;

    /** The subject of every topic change in the {@link ChangeFence}. No group has this name. */
    private static final String ALL_TOPICS = "";

    private final LeaderClock clock;
    private final MetadataStore store;
    private final TopicLimit topicLimit;
    private final ChangeFence fence;
    private final RepeatedRequests repeatedRequests;
    private Map<String, Integer> knownTopicIds;
    private long nextWarningMs;

    public KafkaRequestHandler(LeaderClock clock, MetadataStore store, RandomGenerator random, TopicLimit topicLimit) {
        this.clock = clock;
        this.store = store;
        this.topicLimit = topicLimit;
        long firstNumber = random.nextLong(1, Long.MAX_VALUE / 2);
        fence = new ChangeFence(firstNumber, clock);
        repeatedRequests = new RepeatedRequests(fence, firstNumber);
        knownTopicIds = getTopicIdsByName();
    }

    /** Ignores messages that are not requests. */
    public void handleMessage(LogSession session, NodeMessage message) {
        if (message instanceof NodeMessage.CreateTopic request) {
            changeTopics(session, request.requestId(), request.changeNumber(), () -> createTopic(session, request));
        } else if (message instanceof NodeMessage.DeleteTopic request) {
            changeTopics(session, request.requestId(), request.changeNumber(), () -> deleteTopic(session, request));
        } else if (message instanceof NodeMessage.CommitOffsets request) {
            executeChange(
                    session,
                    request.requestId(),
                    request.changeNumber(),
                    request.consumerGroup(),
                    () -> commitOffsets(session, request));
        } else if (message instanceof NodeMessage.FetchOffsets request) {
            long changeNumber = fence.getChangeNumber();
            executeRequest(session, request.requestId(), List::of, () -> fetchOffsets(request, changeNumber));
        } else if (message instanceof NodeMessage.FetchJobSchema request) {
            executeRequest(session, request.requestId(), List::of, () -> fetchJobSchema(request));
        } else if (message instanceof NodeMessage.ListGroups request) {
            executeRequest(session, request.requestId(), List::of, () -> listGroups(request));
        } else if (message instanceof NodeMessage.DeleteGroup request) {
            executeChange(
                    session,
                    request.requestId(),
                    request.changeNumber(),
                    request.consumerGroup(),
                    () -> deleteGroup(session, request));
        } else if (message instanceof NodeMessage.StoreMembership request) {
            executeChange(
                    session,
                    request.requestId(),
                    request.changeNumber(),
                    request.consumerGroup(),
                    () -> storeMembership(request));
        }
    }

    /** The HTTP API and jobs create and delete topics too. */
    private void changeTopics(LogSession session, long requestId, long changeNumber, Supplier<List<Change>> decision) {
        Map<String, Integer> topicIds = getTopicIdsByName();
        if (!topicIds.equals(knownTopicIds)) {
            fence.recordChange(ALL_TOPICS, ChangeFence.NO_NODE);
            Stream.concat(topicIds.keySet().stream(), knownTopicIds.keySet().stream())
                    .filter(name -> !Objects.equals(topicIds.get(name), knownTopicIds.get(name)))
                    .forEach(repeatedRequests::recordTopicChange);
        }
        executeChange(session, requestId, changeNumber, ALL_TOPICS, decision);
        knownTopicIds = getTopicIdsByName();
    }

    private Map<String, Integer> getTopicIdsByName() {
        Map<String, Integer> topicIds = new TreeMap<>();
        store.getProposed()
                .getTopics()
                .forEach(topic -> topicIds.put(topic.info().name(), topic.info().id()));
        return topicIds;
    }

    private void executeChange(
            LogSession session, long requestId, long changeNumber, String subject, Supplier<List<Change>> decision) {
        if (!fence.isCurrent(subject, session.getIncarnation(), changeNumber)) {
            session.sendMessage(
                    new Reply(requestId, Reply.Status.STALE, "", List.of(), null, List.of(), fence.getChangeNumber()));
            return;
        }
        Supplier<List<Change>> recordedDecision = () -> {
            List<Change> changes = decision.get();
            if (!changes.isEmpty()) {
                fence.recordChange(subject, session.getIncarnation());
            }
            return changes;
        };
        executeRequest(
                session, requestId, recordedDecision, () -> new Reply(requestId, Reply.Status.OK, "", List.of()));
    }

    private void executeRequest(
            LogSession session, long requestId, Supplier<List<Change>> decision, Supplier<Reply> result) {
        try {
            if (store.isBacklogged()) {
                throw new AdminException(Kind.UNAVAILABLE, "the metadata log is backlogged");
            }
            store.proposeChanges(decision.get(), () -> session.sendMessage(result.get()));
        } catch (RepeatedRequests.SupersededException e) {
            session.sendMessage(new Reply(requestId, Reply.Status.SUPERSEDED, "", List.of()));
        } catch (RuntimeException failure) {
            AdminException e = RequestFailures.convertFailure(failure);
            Reply.Status status =
                    switch (e.getError().kind()) {
                        case CONFLICT -> Reply.Status.ALREADY_EXISTS;
                        case NOT_FOUND -> Reply.Status.NOT_FOUND;
                        case UNAVAILABLE, NOT_LEADER -> Reply.Status.UNAVAILABLE;
                        case INVALID, REFUSED_FOR_SLOTS, JOB_FAILED -> Reply.Status.INVALID;
                    };
            Reply refusal = new Reply(requestId, status, e.getError().message(), List.of());
            if (status == Reply.Status.UNAVAILABLE) {
                session.sendMessage(refusal);
            } else {
                store.proposeChanges(List.of(), () -> session.sendMessage(refusal));
            }
        }
    }

    private List<Change> createTopic(LogSession session, NodeMessage.CreateTopic request) {
        Transaction transaction = store.beginTransaction();
        TopicOperations.createInputTopic(
                transaction,
                new AdminRequest.CreateTopic(
                        "",
                        request.name(),
                        request.partitionCount(),
                        request.retentionMs() < 0 ? null : request.retentionMs(),
                        null,
                        null),
                request.retentionBytes() <= 0 ? null : request.retentionBytes());
        topicLimit.checkRequest(store.getProposed(), transaction.getMetadata());
        if (request.validateOnly()) {
            return List.of();
        }
        repeatedRequests.admitTopicChange(session.getIncarnation(), request.origin(), request.name());
        return transaction.getChanges();
    }

    private List<Change> deleteTopic(LogSession session, NodeMessage.DeleteTopic request) {
        Integer expectedId = request.expectedTopicId();
        Topic topic = TopicOperations.requireTopic(store.getProposed(), request.name());
        if (expectedId != null && expectedId != topic.info().id()) {
            throw new AdminException(
                    Kind.NOT_FOUND, "topic " + request.name() + " with topicId=" + expectedId + " does not exist");
        }
        Transaction transaction = store.beginTransaction();
        try {
            TopicOperations.deleteTopic(transaction, request.name());
        } catch (AdminException e) {
            // Kafka has no error for a topic in use, and ALREADY_EXISTS would mislead.
            throw e.getError().kind() == Kind.CONFLICT
                    ? new AdminException(Kind.INVALID, e.getError().message())
                    : e;
        }
        repeatedRequests.admitTopicChange(session.getIncarnation(), request.origin(), request.name());
        return transaction.getChanges();
    }

    private List<Change> commitOffsets(LogSession session, NodeMessage.CommitOffsets request) {
        if (request.consumerGroup().length() > ConsumerOffset.MAX_GROUP_ID_LENGTH) {
            throw new AdminException(
                    Kind.INVALID, "a group id has at most " + ConsumerOffset.MAX_GROUP_ID_LENGTH + " characters");
        }
        request.offsets().forEach(this::validateOffset);
        if (request.offsets().isEmpty()) {
            return List.of();
        }
        GroupOffsets update = new GroupOffsets(request.consumerGroup(), clock.getWallClockMs(), request.offsets());
        checkSize(update.name(), () -> SizeLimits.checkOffsets(store.getProposed(), update));
        repeatedRequests.admitCommit(session.getIncarnation(), request);
        return List.of(new Change.CommitOffsets(update));
    }

    private List<Change> storeMembership(NodeMessage.StoreMembership request) {
        String name = request.consumerGroup();
        checkSize(name, () -> SizeLimits.checkMembership(store.getProposed(), name, request.membership()));
        return List.of(new Change.PutGroupMembership(name, request.membership()));
    }

    /** Kafka's responses carry only an error code, so the cause is logged. */
    private void checkSize(String groupName, Runnable check) {
        try {
            check.run();
        } catch (AdminException e) {
            if (clock.getTimeMs() >= nextWarningMs) {
                nextWarningMs = clock.getTimeMs() + WARNING_INTERVAL_MS;
                LOGGER.warn("Refusing group={}: {}; delete unused groups", groupName, e.getMessage());
            }
            throw e;
        }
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

    private Reply fetchOffsets(NodeMessage.FetchOffsets request, long changeNumber) {
        GroupOffsets group = store.getCommitted().findConsumerGroup(request.consumerGroup());
        return new Reply(
                request.requestId(),
                Reply.Status.OK,
                "",
                group == null ? List.of() : group.offsets(),
                store.getCommitted().findGroupMembership(request.consumerGroup()),
                List.of(),
                changeNumber);
    }

    private Reply fetchJobSchema(NodeMessage.FetchJobSchema request) {
        Job job = store.getCommitted().findJob(request.jobName());
        String schema = job == null ? null : job.spec().source().schema();
        return schema == null
                ? new Reply(request.requestId(), Reply.Status.NOT_FOUND, "no job of that name reads Avro", List.of())
                : new Reply(request.requestId(), Reply.Status.OK, schema, List.of());
    }

    private Reply listGroups(NodeMessage.ListGroups request) {
        Metadata metadata = store.getCommitted();
        List<GroupListing> groups = metadata.listGroupNames(request.previousName(), GroupListing.PAGE_SIZE).stream()
                .map(name -> {
                    GroupMembership membership = metadata.findGroupMembership(name);
                    return new GroupListing(
                            name, membership == null ? "" : membership.protocolType(), membership != null);
                })
                .toList();
        return new Reply(request.requestId(), Reply.Status.OK, "", List.of(), null, groups, 0);
    }

    private List<Change> deleteGroup(LogSession session, NodeMessage.DeleteGroup request) {
        String name = request.consumerGroup();
        if (store.getProposed().findGroupMembership(name) != null) {
            throw new AdminException(Kind.CONFLICT, "group=" + name + " has members");
        }
        if (store.getProposed().findConsumerGroup(name) == null) {
            throw new AdminException(Kind.NOT_FOUND, "group=" + name + " does not exist");
        }
        repeatedRequests.admitGroupDeletion(session.getIncarnation(), request.origin(), name);
        return List.of(new Change.DeleteConsumerGroup(name));
    }
}
