package dev.gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.Session;
import dev.gangway.coordinator.membership.WorkerSession;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.OutputSchemas;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.registry.SchemaRegistry;
import dev.gangway.protocol.registry.SchemaRegistryService;
import dev.gangway.protocol.registry.WriterSchema;
import dev.gangway.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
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

    /** {@code id} is a schema id, or the id of the stage whose rows need one. */
    private record Request(long jobId, boolean output, int id) {}

    private final LeaderClock clock;
    private final EventLoop loop;
    private final MetadataStore store;
    private final Membership membership;
    private final JobExecutor executor;
    private final SchemaRegistryService service;

    /** Sent, not yet committed, or waiting to be repeated. */
    private final Set<Request> activeRequests = new HashSet<>();

    private final Map<Request, String> failures = new LinkedHashMap<>();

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
        clock.schedulePeriodicTask(CHECK_INTERVAL_MS, this::superviseJobs);
    }

    /** Answers with committed entries, at once or when the registry has answered. */
    public void handleRequest(WorkerSession session, NodeMessage.NeedSchemas message) {
        Job job = store.getCommitted().getCopiesAndFills().stream()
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
            WriterSchema entry = registry.findWriterSchema(id);
            Request request = new Request(jobId, false, id);
            if (entry != null && entry.coversRecord(message.appendTimeMs())) {
                entries.add(entry);
            } else if (activeRequests.add(request)) {
                // A denial says nothing about the records that were appended shortly before it. A row's timestamp does
                // not tell when it was.
                long propagatedThroughMs = job.spec().source().decoding().readsOutput()
                        ? Long.MIN_VALUE
                        : membership.estimateLogTimeMs().orElse(message.appendTimeMs()) - PROPAGATION_MS;
                fetchSchema(
                        registry.url(),
                        request,
                        message.appendTimeMs(),
                        propagatedThroughMs,
                        executor.findExecution(job));
            }
        }
        if (!entries.isEmpty()) {
            session.sendMessage(new CoordinatorMessage.Schemas(message.attempt(), entries));
        }
    }

    private void fetchSchema(
            String url, Request request, long appendTimeMs, long decidedThroughMs, @Nullable Execution execution) {
        awaitAnswer(request, service.fetchSchema(url, request.id()), (job, schema) -> {
            if (schema.isEmpty() && appendTimeMs > decidedThroughMs) {
                long throughMs = Math.max(
                        appendTimeMs,
                        store.getProposed()
                                .findInputTimeMs(
                                        job, membership.estimateLogTimeMs().orElse(appendTimeMs)));
                clock.scheduleMs(PROPAGATION_MS, () -> fetchSchema(url, request, appendTimeMs, throughMs, execution));
                return;
            }
            SchemaRegistry registry = requireNonNull(store.getProposed().findRegistry(job));
            WriterSchema old = registry.findWriterSchema(request.id());
            long missingThroughMs = old == null ? Long.MIN_VALUE : old.missingThroughMs();
            WriterSchema entry = new WriterSchema(
                    request.id(),
                    schema.isEmpty() ? Math.max(missingThroughMs, decidedThroughMs) : missingThroughMs,
                    old == null ? Long.MIN_VALUE : old.rejectedThroughMs(),
                    schema.orElse(null));
            store.proposeChanges(
                    List.of(new Change.RecordSchemas(
                            job.id(), List.of(entry), listRemovableIds(job, registry), Map.of())),
                    () -> {
                        activeRequests.remove(request);
                        if (execution != null) {
                            AttemptDriver driver = execution.getDriver();
                            Session.broadcastMessage(
                                    driver.listSessions(),
                                    new CoordinatorMessage.Schemas(driver.getAttempt(), List.of(entry)));
                        }
                    });
        });
    }

    /** Arbitrary values that begin with a zero byte must not fill the metadata. */
    private static List<Integer> listRemovableIds(Job job, SchemaRegistry registry) {
        List<WriterSchema> missing = registry.writerSchemas().stream()
                .filter(entry -> entry.schema() == null)
                .sorted(Comparator.comparingLong(WriterSchema::findDecidedThroughMs))
                .toList();
        long passedMs = job.committed().watermark() - job.spec().computeReadBackMs();
        return missing.stream()
                .limit(Math.max(0, missing.size() - MAX_MISSING_ID_COUNT))
                .filter(entry -> entry.findDecidedThroughMs() < passedMs)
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
                || !activeRequests.add(request)) {
            return;
        }
        String schema = requireNonNull(buildRowSchema(job, stage.stageId()));
        awaitAnswer(
                request,
                service.registerSchema(
                        registry.url(), SchemaRegistry.buildSubject(topic.info().name()), schema),
                (current, id) -> {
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

    /** The topic lacks this schema if the coordinators have continued from old metadata. Null if there is no such stage. */
    private static @Nullable String buildRowSchema(Job job, int stageId) {
        JobDefinition definition =
                job.definition().findStage(stageId) != null ? job.definition() : job.findRunningDefinition();
        return definition.findStage(stageId) == null
                ? null
                : OutputSchemas.buildCountSchema(definition.spec(), definition.findWindow(stageId))
                        .schema();
    }

    /** Calls {@code handler} on the event loop with the proposed job, if the term and the job still exist. */
    private <T> void awaitAnswer(Request request, CompletableFuture<T> answer, BiConsumer<Job, T> handler) {
        var unused = answer.whenComplete((value, error) -> loop.executeTask(() -> clock.scheduleNs(0, () -> {
            Job job = store.getProposed().findJob(request.jobId());
            if (job == null || error != null) {
                retryRequest(request, error == null ? "" : String.valueOf(error.getMessage()));
                return;
            }
            failures.remove(request);
            try {
                handler.accept(job, value);
            } catch (AdminException e) {
                retryRequest(
                        request,
                        "a valid answer of the schema registry for id=" + request.id() + ": " + e.getMessage());
            }
        })));
    }

    private void retryRequest(Request request, String cause) {
        failures.put(request, cause);
        clock.scheduleMs(RETRY_DELAY_MS, () -> activeRequests.remove(request));
    }
}
