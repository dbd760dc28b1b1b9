package dev.gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.lifecycle.FormerStages;
import dev.gangway.coordinator.lifecycle.JobSteps;
import dev.gangway.coordinator.lifecycle.RowSchemas;
import dev.gangway.coordinator.lifecycle.StageBootstraps;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.Session;
import dev.gangway.coordinator.membership.WorkerSession;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.registry.RegistryRefusalException;
import dev.gangway.protocol.registry.SchemaRegistry;
import dev.gangway.protocol.registry.SchemaRegistryService;
import dev.gangway.protocol.registry.WriterSchema;
import dev.gangway.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The only client of the jobs' schema registries. It commits each answer before a worker gets it, so no row depends on
 * an answer that a replay could lose. Without an answer the workers wait, and the job's status gives the cause.
 */
public final class SchemaSupervisor {
    private static final long CHECK_INTERVAL_MS = 50;
    private static final long RETRY_DELAY_MS = 500;

    /** A registry's followers learn of a new schema within this time. */
    private static final long PROPAGATION_MS = 1_000;

    /** Above this count of missing ids, those that the job has passed are removed. */
    private static final int MAX_MISSING_ID_COUNT = 1024;

    /** Of one job. All jobs share the threads of the registry client. */
    private static final int MAX_CONCURRENT_FETCHES = 64;

    /** A commit's cost is linear in the job's entries, so denials are collected for 1 ms per this many entries. */
    private static final int ENTRIES_PER_DELAY_MS = 64;

    /** {@code id} is a schema id, or the id of the stage whose rows need one. */
    private record Request(long jobId, boolean output, int id) {}

    /** A denial of the id applies to the append times up to {@code decidedThroughMs}, and is needed up to {@code neededThroughMs}. */
    private record Fetch(
            String url,
            String subject,
            Request request,
            long appendTimeMs,
            long decidedThroughMs,
            long neededThroughMs,
            @Nullable Execution execution) {}

    /** The fetches of one job. */
    private static final class FetchQueue {
        final ArrayDeque<Fetch> unsentFetches = new ArrayDeque<>();
        int inFlightCount;
    }

    private final LeaderClock clock;
    private final EventLoop loop;
    private final MetadataStore store;
    private final Membership membership;
    private final JobExecutor executor;
    private final SchemaRegistryService service;
    private final JobSteps steps;

    /** Sent, not yet committed, or waiting to be repeated. */
    private final Set<Request> activeRequests = new HashSet<>();

    private final Map<Request, String> failures = new LinkedHashMap<>();
    private final Map<Long, FetchQueue> queuesByJobId = new HashMap<>();

    /** Not yet proposed. */
    private final Map<Long, List<Fetch>> denialsByJobId = new HashMap<>();

    public SchemaSupervisor(
            LeaderClock clock,
            EventLoop loop,
            MetadataStore store,
            Membership membership,
            JobExecutor executor,
            SchemaRegistryService service) {
        this.clock = clock;
        this.loop = loop;
        this.store = store;
        this.membership = membership;
        this.executor = executor;
        this.service = service;
        steps = new JobSteps(store);
        clock.schedulePeriodicTask(CHECK_INTERVAL_MS, this::superviseJobs);
    }

    /** Answers with committed entries, at once or when the registry has answered. */
    public void handleRequest(WorkerSession session, NodeMessage.NeedSchemas message) {
        Job job = store.getCommitted().getCopiesAndBootstraps().stream()
                .filter(candidate -> candidate.attempt().number() == message.attempt())
                .findFirst()
                .orElse(null);
        SchemaRegistry registry = job == null ? null : store.getCommitted().findRegistry(job);
        if (job == null || registry == null) {
            return;
        }
        long jobId = job.definition().parentId() == 0
                ? job.firstCopyId()
                : job.definition().parentId();
        List<WriterSchema> entries = new ArrayList<>();
        for (int id : message.schemaIds()) {
            WriterSchema entry = registry.resolveId(id);
            Request request = new Request(jobId, false, id);
            if (entry.coversRecord(message.appendTimeMs())) {
                entries.add(entry);
            } else if (activeRequests.add(request)) {
                // A denial says nothing about the records that were appended shortly before it. A row's timestamp does
                // not tell when it was.
                long propagatedThroughMs = job.spec().source().decoding().readsOutput()
                        ? Long.MIN_VALUE
                        : membership.estimateLogTimeMs().orElse(message.appendTimeMs()) - PROPAGATION_MS;
                enqueueFetch(new Fetch(
                        registry.url(),
                        findSubject(job),
                        request,
                        message.appendTimeMs(),
                        propagatedThroughMs,
                        message.lastAppendTimeMs() + PROPAGATION_MS,
                        executor.findExecution(job)));
            }
        }
        if (!entries.isEmpty()) {
            session.sendMessage(new CoordinatorMessage.Schemas(message.attempt(), entries));
        }
    }

    /** Unique rows keep the ids that their writer has read, and so belong to the subject of its input. */
    private String findSubject(Job job) {
        Topic input = store.getCommitted().findTopic(job.definition().inputTopicId());
        Job writer = input == null ? null : store.getCommitted().findJob(input.jobId());
        JobDefinition.Stage stage = writer == null ? null : writer.definition().findStage(JobSpec.DEDUPLICATE_STAGE_ID);
        return writer != null
                        && stage != null
                        && stage.outputTopicId() == job.definition().inputTopicId()
                ? findSubject(writer)
                : SchemaRegistry.buildSubject(job.spec().source().topic());
    }

    private void enqueueFetch(Fetch fetch) {
        FetchQueue queue = queuesByJobId.computeIfAbsent(fetch.request.jobId(), jobId -> new FetchQueue());
        if (queue.inFlightCount < MAX_CONCURRENT_FETCHES) {
            queue.inFlightCount++;
            sendFetch(queue, fetch);
        } else {
            queue.unsentFetches.add(fetch);
        }
    }

    private void sendFetch(FetchQueue queue, Fetch fetch) {
        CompletableFuture<Optional<String>> answer = service.fetchSchema(fetch.url, fetch.subject, fetch.request.id());
        awaitAnswer(fetch.request, answer, (job, schema) -> {
            if (schema.isPresent()) {
                commitAnswers(job, List.of(fetch), schema.get());
            } else {
                handleDenial(job, fetch);
            }
        });
        runOnCompletion(answer, (schema, error) -> {
            if (error != null) {
                // The workers repeat their requests, which limits the rate of requests to a failing registry.
                queue.unsentFetches.forEach(unsent -> activeRequests.remove(unsent.request));
                queue.unsentFetches.clear();
            }
            if (!queue.unsentFetches.isEmpty()) {
                sendFetch(queue, queue.unsentFetches.remove());
            } else if (--queue.inFlightCount == 0) {
                queuesByJobId.remove(fetch.request.jobId());
            }
        });
    }

    private void handleDenial(Job job, Fetch fetch) {
        if (fetch.appendTimeMs > fetch.decidedThroughMs) {
            long logTimeMs = membership.estimateLogTimeMs().orElse(fetch.appendTimeMs);
            long throughMs = Math.max(fetch.appendTimeMs, store.getProposed().findInputTimeMs(job, logTimeMs));
            clock.scheduleMs(
                    PROPAGATION_MS,
                    () -> enqueueFetch(new Fetch(
                            fetch.url,
                            fetch.subject,
                            fetch.request,
                            fetch.appendTimeMs,
                            throughMs,
                            fetch.neededThroughMs,
                            fetch.execution)));
            return;
        }
        List<Fetch> denials = denialsByJobId.computeIfAbsent(job.id(), jobId -> new ArrayList<>());
        denials.add(fetch);
        if (denials.size() == 1) {
            SchemaRegistry registry = requireNonNull(store.getProposed().findRegistry(job));
            clock.scheduleMs(registry.writerSchemas().size() / ENTRIES_PER_DELAY_MS, () -> commitDenials(job.id()));
        }
    }

    private void commitDenials(long jobId) {
        List<Fetch> denials = requireNonNull(denialsByJobId.remove(jobId));
        Job job = store.getProposed().findJob(jobId);
        if (job == null) {
            denials.forEach(fetch -> activeRequests.remove(fetch.request));
        } else {
            commitAnswers(job, denials, null);
        }
    }

    /** {@code schema} is the answer to each of {@code fetches}; null for a denial. */
    private void commitAnswers(Job job, List<Fetch> fetches, @Nullable String schema) {
        SchemaRegistry stored = requireNonNull(store.getProposed().findRegistry(job));
        List<WriterSchema> others = schema == null ? extendCheckedRange(job, stored) : List.of();
        SchemaRegistry registry = stored.mergeAnswers(others, List.of(), Map.of());
        List<WriterSchema> entries = fetches.stream()
                .map(fetch -> buildEntry(registry, fetch, schema))
                .toList();
        List<WriterSchema> changed =
                Stream.concat(others.stream(), entries.stream()).toList();
        try {
            store.proposeChanges(
                    List.of(new Change.RecordSchemas(job.id(), changed, listRemovableIds(job, registry), Map.of())),
                    () -> {
                        fetches.forEach(fetch -> activeRequests.remove(fetch.request));
                        fetches.stream()
                                .map(Fetch::execution)
                                .distinct()
                                .forEach(execution -> broadcastEntries(execution, entries));
                    });
        } catch (AdminException e) {
            fetches.forEach(fetch -> retryRefusedAnswer(fetch.request, e));
        }
    }

    /**
     * The job has read every record that was appended from its read-back on and before the result. The watermark alone shows no
     * such thing: that of a continued backfill may be ahead of the log's clock.
     */
    private static long findReadUntilMs(Job job) {
        return job.findCommittedEpoch().checkpoints().stream()
                .mapToLong(SourceCheckpoint::readClockMs)
                .reduce(job.findCommittedEpoch().watermark(), Math::min);
    }

    /** The range of a live job begins at its first denial, and has only records that the job has read. */
    private static List<WriterSchema> extendCheckedRange(Job job, SchemaRegistry registry) {
        long readUntilMs = findReadUntilMs(job);
        if (job.spec().source().mode() == JobSpec.Mode.BACKFILL || readUntilMs <= Watermarks.MIN) {
            return List.of();
        }
        WriterSchema old = registry.findWriterSchema(WriterSchema.OTHER_IDS);
        long fromMs = old == null ? Math.max(readUntilMs, job.definition().findReadFromMs()) : old.missingFromMs();
        long throughMs = Math.max(readUntilMs - 1, old == null ? Long.MIN_VALUE : old.missingThroughMs());
        return List.of(new WriterSchema(WriterSchema.OTHER_IDS, fromMs, throughMs, Long.MIN_VALUE, null));
    }

    private static WriterSchema buildEntry(SchemaRegistry registry, Fetch fetch, @Nullable String schema) {
        WriterSchema old = registry.resolveId(fetch.request.id());
        long deniedThroughMs =
                schema == null ? Math.min(fetch.decidedThroughMs, fetch.neededThroughMs) : Long.MIN_VALUE;
        return new WriterSchema(
                old.id(),
                schema == null && fetch.appendTimeMs < old.missingFromMs() ? Long.MIN_VALUE : old.missingFromMs(),
                Math.max(old.missingThroughMs(), deniedThroughMs),
                old.rejectedThroughMs(),
                schema);
    }

    private static void broadcastEntries(@Nullable Execution execution, List<WriterSchema> entries) {
        if (execution != null) {
            AttemptDriver driver = execution.getDriver();
            Session.broadcastMessage(
                    driver.listSessions(), new CoordinatorMessage.Schemas(driver.getAttempt(), entries));
        }
    }

    /** Those that the checked range replaces, and the oldest of the others once the job has passed them. */
    private static List<Integer> listRemovableIds(Job job, SchemaRegistry registry) {
        WriterSchema others = registry.resolveId(WriterSchema.OTHER_IDS);
        List<WriterSchema> missing = registry.writerSchemas().stream()
                .filter(entry -> entry.schema() == null && entry.id() != WriterSchema.OTHER_IDS)
                .sorted(Comparator.comparingLong(WriterSchema::findDecidedThroughMs))
                .toList();
        long passedMs = job.definition().findReadFromMs(findReadUntilMs(job));
        return Stream.concat(
                        missing.stream()
                                .filter(entry -> others.coversRecord(entry.missingFromMs())
                                        && others.coversRecord(entry.findDecidedThroughMs())),
                        missing.stream()
                                .limit(Math.max(0, missing.size() - MAX_MISSING_ID_COUNT))
                                .filter(entry -> entry.findDecidedThroughMs() < passedMs))
                .map(WriterSchema::id)
                .toList();
    }

    private void superviseJobs() {
        Metadata metadata = store.getCommitted();
        failures.keySet().removeIf(request -> {
            Job job = metadata.findJob(request.jobId());
            return job == null
                    || job.state().hasEnded()
                    || (request.output()
                            && job.listAllStages().stream().noneMatch(stage -> stage.stageId() == request.id()));
        });
        for (Job job : metadata.getCopies()) {
            SchemaRegistry registry = metadata.findRegistry(job);
            Execution execution = executor.findExecution(job);
            if (registry != null && execution != null) {
                job.listAllStages().forEach(stage -> registerOutput(job, stage, registry));
                execution
                        .getDriver()
                        .setRegistryFailure(failures.entrySet().stream()
                                .filter(failure -> failure.getKey().jobId() == job.firstCopyId())
                                .map(Map.Entry::getValue)
                                .findFirst()
                                .orElse(null));
            }
        }
    }

    /** Unique rows keep the schema ids of the input. */
    private void registerOutput(Job job, JobDefinition.Stage stage, SchemaRegistry registry) {
        Request request = new Request(job.firstCopyId(), true, stage.stageId());
        Topic topic = store.getCommitted().findTopic(stage.outputTopicId());
        if (stage.stageId() == JobSpec.DEDUPLICATE_STAGE_ID
                || topic == null
                || registry.outputIdsByStageId().containsKey(stage.stageId())
                || awaitsEarlierStage(job, stage, registry)
                || !activeRequests.add(request)) {
            return;
        }
        String schema = requireNonNull(buildRowSchema(job, stage.stageId()));
        CompletableFuture<Integer> answer = service.registerSchema(
                registry.url(), SchemaRegistry.buildSubject(topic.info().name()), schema);
        runOnCompletion(answer, (id, error) -> {
            if (error instanceof RegistryRefusalException) {
                failRemovedStage(request, String.valueOf(error.getMessage()));
            }
        });
        awaitAnswer(request, answer, (current, id) -> {
            if (schema.equals(buildRowSchema(current, stage.stageId()))) {
                store.proposeChanges(
                        List.of(new Change.RecordSchemas(
                                current.id(), List.of(), List.of(), Map.of(stage.stageId(), id))),
                        () -> activeRequests.remove(request));
            } else {
                // An update has changed or removed the stage since the request.
                activeRequests.remove(request);
            }
        });
    }

    /** Removing a stage is the remedy for its refused schema, so its bootstrap must not wait to write its last rows. */
    private void failRemovedStage(Request request, String cause) {
        Metadata metadata = store.getProposed();
        steps.proposeStep(
                request.jobId(),
                "refused schema",
                () -> {
                    Job job = metadata.getJob(request.jobId());
                    return metadata.listBootstraps(job).stream()
                            .filter(bootstrap -> bootstrap.state().occupiesSlots()
                                    && FormerStages.listUnfinishedRemovals(job, bootstrap)
                                            .contains(request.id()))
                            .findFirst()
                            .<Consumer<Transaction>>map(bootstrap ->
                                    transaction -> StageBootstraps.failBootstrap(transaction, bootstrap, cause))
                            .orElse(null);
                },
                () -> {});
    }

    /** A subject gets its schemas in the order of the rows, because the registry checks each against the previous one. */
    private static boolean awaitsEarlierStage(Job job, JobDefinition.Stage stage, SchemaRegistry registry) {
        return job.listAllStages().stream()
                .anyMatch(other -> other.outputTopicId() == stage.outputTopicId()
                        && other.stageId() < stage.stageId()
                        && !registry.outputIdsByStageId().containsKey(other.stageId()));
    }

    /** The topic lacks this schema if the coordinators have continued from old metadata. Null if there is no such stage. */
    private static @Nullable String buildRowSchema(Job job, int stageId) {
        TopicSchema schema = RowSchemas.findRowSchema(job, stageId);
        return schema == null ? null : schema.schema();
    }

    /** Calls {@code handler} on the event loop with the proposed job, if the term and the job still exist. */
    private <T> void awaitAnswer(Request request, CompletableFuture<T> answer, BiConsumer<Job, T> handler) {
        runOnCompletion(answer, (value, error) -> {
            Job job = store.getProposed().findJob(request.jobId());
            if (job == null || error != null) {
                retryRequest(request, error == null ? "" : String.valueOf(error.getMessage()));
                return;
            }
            failures.remove(request);
            try {
                handler.accept(job, value);
            } catch (AdminException e) {
                retryRefusedAnswer(request, e);
            }
        });
    }

    /** Calls {@code handler} on the event loop, unless the term has ended. */
    private <T> void runOnCompletion(CompletableFuture<T> answer, BiConsumer<T, @Nullable Throwable> handler) {
        var unused = answer.whenComplete((value, error) ->
                loop.executeTask(() -> clock.scheduleNs(0, () -> handler.accept(value, error))));
    }

    private void retryRefusedAnswer(Request request, AdminException refusal) {
        retryRequest(
                request, "a valid answer of the schema registry for id=" + request.id() + ": " + refusal.getMessage());
    }

    private void retryRequest(Request request, String cause) {
        failures.put(request, cause);
        clock.scheduleMs(RETRY_DELAY_MS, () -> activeRequests.remove(request));
    }
}
