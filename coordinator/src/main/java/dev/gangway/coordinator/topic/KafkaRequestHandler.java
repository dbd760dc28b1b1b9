package dev.gangway.coordinator.topic;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.LogSession;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.GroupOffsets;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.RequestRecord;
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
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the requests that log nodes forward for Kafka clients: topic changes and consumer groups. Every final
 * answer, that of a read and a refusal too, follows a commit, so a deposed leader gives none.
 */
public final class KafkaRequestHandler {
    private static final Logger LOGGER = LoggerFactory.getLogger(KafkaRequestHandler.class);
    private static final long WARNING_INTERVAL_MS = 10_000;

    private record Group(String name) {}

    private final LeaderClock clock;
    private final MetadataStore store;
    private final TopicLimit topicLimit;
    /** Its authors are the incarnations of log nodes, which cache the groups. */
    private final ChangeHistory groupHistory;

    private final ClientConflicts conflicts;
    private long nextWarningMs;

    public KafkaRequestHandler(LeaderClock clock, MetadataStore store, RandomGenerator random, TopicLimit topicLimit) {
        this.clock = clock;
        this.store = store;
        this.topicLimit = topicLimit;
        long firstVersion = random.nextLong(1, Long.MAX_VALUE / 2);
        groupHistory = new ChangeHistory(clock, firstVersion, Reply.Status.STALE, true);
        // Every change of a client that can conflict needs a topic.
        conflicts = new ClientConflicts(clock, firstVersion, store.getProposed().getNextTopicId() > 1);
    }

    /** For a deletion through the HTTP API. */
    public void recordTopicDeletion(String name) {
        conflicts.recordDeletion(-1, name);
    }

    /** Ignores messages that are not requests. */
    public void handleMessage(LogSession session, NodeMessage message) {
        if (message instanceof NodeMessage.CreateTopic request) {
            changeTopic(session, request.requestId(), request.changeId(), () -> createTopic(request));
        } else if (message instanceof NodeMessage.DeleteTopic request) {
            changeTopic(session, request.requestId(), request.changeId(), () -> deleteTopic(request));
        } else if (message instanceof NodeMessage.CommitOffsets request) {
            changeGroup(
                    session,
                    request.requestId(),
                    request.groupVersion(),
                    request.consumerGroup(),
                    () -> commitOffsets(request));
        } else if (message instanceof NodeMessage.FetchOffsets request) {
            long version = groupHistory.getVersion();
            executeRequest(session, request.requestId(), List::of, () -> fetchOffsets(request, version));
        } else if (message instanceof NodeMessage.FetchJobSchema request) {
            executeRequest(session, request.requestId(), List::of, () -> fetchJobSchema(request));
        } else if (message instanceof NodeMessage.FetchJobWatermark request) {
            executeRequest(session, request.requestId(), List::of, () -> fetchJobWatermark(request));
        } else if (message instanceof NodeMessage.ListGroups request) {
            executeRequest(session, request.requestId(), List::of, () -> listGroups(request));
        } else if (message instanceof NodeMessage.DeleteGroup request) {
            changeGroup(
                    session,
                    request.requestId(),
                    request.groupVersion(),
                    request.consumerGroup(),
                    () -> deleteGroup(request));
        } else if (message instanceof NodeMessage.StoreMembership request) {
            changeGroup(
                    session,
                    request.requestId(),
                    request.groupVersion(),
                    request.consumerGroup(),
                    () -> storeMembership(request));
        }
    }

    private void changeTopic(LogSession session, long requestId, String changeId, Supplier<List<Change>> decision) {
        executeChange(session, requestId, () -> {
            List<Change> changes = new ArrayList<>();
            if (store.getProposed().getRequests().findRequest(changeId) == null && changes.addAll(decision.get())) {
                changes.add(new Change.PutRequest(new RequestRecord(changeId, null, null, null)));
            }
            return changes;
        });
    }

    private void changeGroup(
            LogSession session, long requestId, long groupVersion, String name, Supplier<List<Change>> decision) {
        executeChange(session, requestId, () -> {
            var origin = new NodeMessage.Origin(session.getIncarnation(), groupVersion, false);
            groupHistory.requireUnchanged(List.of(new Group(name)), origin, true);
            List<Change> changes = decision.get();
            if (!changes.isEmpty()) {
                groupHistory.recordChange(new Group(name), session.getIncarnation());
            }
            return changes;
        });
    }

    private void executeChange(LogSession session, long requestId, Supplier<List<Change>> decision) {
        executeRequest(session, requestId, decision, () -> new Reply(requestId, Reply.Status.OK, "", List.of()));
    }

    private void executeRequest(
            LogSession session, long requestId, Supplier<List<Change>> decision, Supplier<Reply> result) {
        try {
            if (store.isBacklogged()) {
                throw new AdminException(Kind.UNAVAILABLE, "the metadata log is backlogged");
            }
            replyAfterCommit(session, decision.get(), result);
        } catch (ChangeHistory.ConflictException e) {
            session.sendMessage(new Reply(requestId, e.status, "", List.of(), null, List.of(), e.version, e.ageNs));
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
                replyAfterCommit(session, List.of(), () -> refusal);
            }
        }
    }

    private void replyAfterCommit(LogSession session, List<Change> changes, Supplier<Reply> result) {
        store.proposeChanges(changes, () -> session.sendMessage(result.get()));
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
                        null,
                        null),
                request.retentionBytes() <= 0 ? null : request.retentionBytes());
        topicLimit.checkRequest(store.getProposed(), transaction.getMetadata());
        conflicts.checkCreation(request.origin(), request.name());
        return request.validateOnly() ? List.of() : transaction.getChanges();
    }

    private List<Change> deleteTopic(NodeMessage.DeleteTopic request) {
        Topic topic = store.getProposed().findTopic(request.name());
        boolean isKnown = topic != null && topic.info().id() == request.knownTopicId();
        if (request.byId() && !isKnown) {
            throw new AdminException(Kind.NOT_FOUND, "no topic has topicId=" + request.knownTopicId());
        } else if (topic != null && !isKnown) {
            throw new ChangeHistory.ConflictException(Reply.Status.SUPERSEDED, 0, 0);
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
        if (request.validateOnly()) {
            return List.of();
        }
        conflicts.recordDeletion(request.origin().connectionId(), request.name());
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
        checkSize(update.name(), () -> SizeLimits.checkOffsets(store.getProposed(), update));
        GroupOffsets stored = store.getProposed().getConsumerGroups().findOffsets(update.name());
        conflicts.admitCommit(request, stored != null && stored.isRewoundBy(update));
        return List.of(new Change.CommitOffsets(update));
    }

    private List<Change> storeMembership(NodeMessage.StoreMembership request) {
        String name = request.consumerGroup();
        checkSize(name, () -> SizeLimits.checkMembership(store.getProposed(), name, request.membership()));
        conflicts.recordNewMembers(
                name, store.getProposed().getConsumerGroups().findMembership(name), request.membership());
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

    private Reply fetchOffsets(NodeMessage.FetchOffsets request, long version) {
        GroupOffsets group = store.getCommitted().getConsumerGroups().findOffsets(request.consumerGroup());
        return new Reply(
                request.requestId(),
                Reply.Status.OK,
                "",
                group == null ? List.of() : group.offsets(),
                store.getCommitted().getConsumerGroups().findMembership(request.consumerGroup()),
                List.of(),
                version,
                0);
    }

    private Reply fetchJobSchema(NodeMessage.FetchJobSchema request) {
        Job job = store.getCommitted().findJob(request.jobName());
        String schema = job == null ? null : job.spec().source().schema();
        return schema == null
                ? new Reply(request.requestId(), Reply.Status.NOT_FOUND, "no job of that name reads Avro", List.of())
                : new Reply(request.requestId(), Reply.Status.OK, schema, List.of());
    }

    private Reply fetchJobWatermark(NodeMessage.FetchJobWatermark request) {
        Job job = store.getCommitted().findJob(request.jobName());
        if (job == null || job.state().hasEnded()) {
            return new Reply(request.requestId(), Reply.Status.NOT_FOUND, "no job of that name is active", List.of());
        }
        long watermark = store.getCommitted().findCompleteWatermark(job);
        return new Reply(request.requestId(), Reply.Status.OK, Long.toString(watermark), List.of());
    }

    private Reply listGroups(NodeMessage.ListGroups request) {
        Metadata metadata = store.getCommitted();
        List<GroupListing> groups =
                metadata.getConsumerGroups().listGroupNames(request.previousName(), GroupListing.PAGE_SIZE).stream()
                        .map(name -> {
                            GroupMembership membership =
                                    metadata.getConsumerGroups().findMembership(name);
                            return new GroupListing(
                                    name, membership == null ? "" : membership.protocolType(), membership != null);
                        })
                        .toList();
        return new Reply(request.requestId(), Reply.Status.OK, "", List.of(), null, groups, 0, 0);
    }

    private List<Change> deleteGroup(NodeMessage.DeleteGroup request) {
        String name = request.consumerGroup();
        if (store.getProposed().getConsumerGroups().findMembership(name) != null) {
            throw new AdminException(Kind.CONFLICT, "group=" + name + " has members");
        }
        if (store.getProposed().getConsumerGroups().findOffsets(name) == null) {
            throw new AdminException(Kind.NOT_FOUND, "group=" + name + " does not exist");
        }
        conflicts.admitGroupDeletion(request.origin(), name);
        return List.of(new Change.DeleteConsumerGroup(name));
    }
}
