package dev.gangway.coordinator.scheduling;

import dev.gangway.coordinator.membership.Exclusions;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.StarvedHosts;
import dev.gangway.coordinator.membership.WorkerSession;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.NodeMode;
import dev.gangway.coordinator.metadata.TaskGroup;
import dev.gangway.coordinator.metadata.WorkerRecord;
import dev.gangway.coordinator.placement.SlotAllocator;
import dev.gangway.coordinator.placement.WorkerSlots;
import dev.gangway.protocol.control.NodeMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides which live workers may have tasks. */
public final class WorkerPool {
    private final Membership membership;

    public WorkerPool(Membership membership) {
        this.membership = membership;
    }

    /** The workers that are neither drained, excluded nor silent. Only their slots admit a job. */
    public List<WorkerSlots> listPreferredWorkers(Metadata metadata) {
        return listLiveWorkers(session ->
                isActive(metadata, session) && findExclusionEndMs(session) == 0 && !session.hasMissedProbe());
    }

    /** What a new job can get: the slots that no earlier job needs. */
    public int countFreeSlots(Metadata metadata) {
        int slotCount = WorkerSlots.countSlots(listPreferredWorkers(metadata));
        return Math.max(0, slotCount - SlotAllocator.countNeededSlots(metadata.getJobs()));
    }

    /** The most that {@link #countFreeSlots} can become when every known worker has registered with a new leader. */
    public int countPossibleFreeSlots(Metadata metadata) {
        int slotCount = metadata.getWorkers().stream()
                .filter(worker -> worker.mode() == NodeMode.ACTIVE)
                .mapToInt(WorkerRecord::slotCount)
                .sum();
        return Math.max(0, slotCount - SlotAllocator.countNeededSlots(metadata.getJobs()));
    }

    /**
     * The preferred workers outside the {@linkplain #omitStarvedWorkers starved hosts}, and as few others as it takes to keep jobs from stopping: first drained workers that still
     * have tasks, then excluded ones. So neither a drain nor a wrong suspicion stops a job.
     */
    List<WorkerSlots> listUsableWorkers(Metadata metadata) {
        List<WorkerSlots> usable = listAcceptableWorkers(metadata);
        Map<Long, Integer> allocation = allocateSlots(metadata, usable);
        if (!allocation.containsValue(0)) {
            return omitStarvedWorkers(metadata, usable, membership.getStarvedHosts()::isEvicted);
        }
        Set<String> busyIds = metadata.countUsedSlots().keySet();
        List<WorkerSlots> reserves = membership.getWorkers().stream()
                .filter(session -> session.isAlive()
                        && (isActive(metadata, session) ? isAvoided(session) : busyIds.contains(session.getNodeId())))
                .sorted(Comparator.comparingLong(this::findExclusionEndMs))
                .map(WorkerPool::toSlots)
                .toList();
        Map<Long, Integer> best = allocateSlots(
                metadata, Stream.concat(usable.stream(), reserves.stream()).toList());
        for (WorkerSlots reserve : reserves) {
            WorkerRecord worker = metadata.findWorker(reserve.id());
            boolean isDrained = worker == null || worker.mode() != NodeMode.ACTIVE;
            // A drain may stop one of two copies, but a suspicion may not.
            LongUnaryOperator toUnitId =
                    copyId -> isDrained ? metadata.getJob(copyId).firstCopyId() : copyId;
            if (!listRunningIds(allocation, toUnitId).containsAll(listRunningIds(best, toUnitId))) {
                usable.add(reserve);
                allocation = allocateSlots(metadata, usable);
            }
        }
        return usable;
    }

    /**
     * Leaves out the workers of starved hosts that have no task or whose host {@code isEvicted}: at most a quarter of {@code workers},
     * and only as many as no job needs. A job with two copies needs separate workers, and waits for no single host.
     */
    List<WorkerSlots> omitStarvedWorkers(Metadata metadata, List<WorkerSlots> workers, Predicate<String> isEvicted) {
        StarvedHosts starved = membership.getStarvedHosts();
        if (starved.listStarvedHosts().isEmpty()
                || membership.getExclusions().hasMemoryShortage()
                || metadata.getJobs().stream()
                        .anyMatch(job -> job.needsSlots() && job.spec().replicas() > 1)) {
            return workers;
        }
        Set<String> busyIds = metadata.countUsedSlots().keySet();
        List<WorkerSlots> candidates = workers.stream()
                .filter(worker -> starved.isStarved(worker.host())
                        && (!busyIds.contains(worker.id()) || isEvicted.test(worker.host())))
                .sorted(Comparator.comparing((WorkerSlots worker) -> !starved.isEvicted(worker.host()))
                        .thenComparingInt(worker -> starved.listStarvedHosts().indexOf(worker.host())))
                .limit(workers.size() / 4)
                .toList();
        int spareSlots = WorkerSlots.countSlots(workers) - SlotAllocator.countNeededSlots(metadata.getJobs());
        List<WorkerSlots> remaining = new ArrayList<>(workers);
        for (WorkerSlots worker : candidates) {
            spareSlots -= worker.slotCount();
            if (spareSlots >= 0) {
                remaining.remove(worker);
            }
        }
        return remaining;
    }

    /** The workers that are neither drained nor excluded. */
    List<WorkerSlots> listAcceptableWorkers(Metadata metadata) {
        return listLiveWorkers(session -> isActive(metadata, session) && !isAvoided(session));
    }

    /** Of the workers that are neither drained nor excluded. */
    long sumMemoryLimitBytes(Metadata metadata) {
        return membership.getWorkers().stream()
                .filter(session -> session.isAlive() && isActive(metadata, session) && !isAvoided(session))
                .mapToLong(session -> session.getRegistration().memoryLimitBytes())
                .sum();
    }

    private boolean isAvoided(WorkerSession session) {
        return findExclusionEndMs(session) > 0 && !membership.getExclusions().isMemoryNeeded(session.getNodeId());
    }

    static Map<Long, Integer> allocateSlots(Metadata metadata, List<WorkerSlots> workers) {
        return allocateSlots(metadata, workers, Set.of());
    }

    /** While one copy is among {@code restartingIds}, the other keeps its slots, also on workers that it is to leave. */
    static Map<Long, Integer> allocateSlots(Metadata metadata, List<WorkerSlots> workers, Set<Long> restartingIds) {
        Map<String, Long> incarnations =
                workers.stream().collect(Collectors.toMap(WorkerSlots::id, WorkerSlots::incarnation));
        Map<Long, Integer> intactParallelisms = new TreeMap<>();
        for (Job job : metadata.getCopies()) {
            TaskGroup group = job.findActiveGroup();
            Job other = metadata.findOtherCopy(job);
            boolean oneCopyRestarts =
                    other != null && restartingIds.contains(other.id()) != restartingIds.contains(job.id());
            if (group != null
                    && (oneCopyRestarts
                            ? !restartingIds.contains(job.id())
                            : group.members().stream()
                                    .allMatch(member -> Objects.equals(
                                            incarnations.get(member.workerId()), member.incarnation())))) {
                intactParallelisms.put(
                        job.id(), Math.min(group.parallelism(), job.spec().parallelism()));
            }
        }
        return SlotAllocator.allocateSlots(metadata.getCopies(), WorkerSlots.countSlots(workers), intactParallelisms);
    }

    private static Set<Long> listRunningIds(Map<Long, Integer> allocation, LongUnaryOperator toUnitId) {
        return allocation.entrySet().stream()
                .filter(entry -> entry.getValue() > 0)
                .map(entry -> toUnitId.applyAsLong(entry.getKey()))
                .collect(Collectors.toSet());
    }

    private List<WorkerSlots> listLiveWorkers(Predicate<WorkerSession> condition) {
        List<WorkerSlots> workers = new ArrayList<>();
        for (WorkerSession session : membership.getWorkers()) {
            if (session.isAlive() && condition.test(session)) {
                workers.add(toSlots(session));
            }
        }
        return workers;
    }

    private static boolean isActive(Metadata metadata, WorkerSession session) {
        WorkerRecord worker = metadata.findWorker(session.getNodeId());
        return worker != null && worker.mode() == NodeMode.ACTIVE;
    }

    /** 0 if the worker is not excluded. */
    private long findExclusionEndMs(WorkerSession session) {
        Exclusions.Exclusion exclusion = membership.getExclusions().findExclusion(session.getNodeId());
        return exclusion == null ? 0 : exclusion.endMs();
    }

    private static WorkerSlots toSlots(WorkerSession session) {
        NodeMessage.RegisterWorker worker = session.getRegistration();
        return new WorkerSlots(
                worker.nodeId(),
                worker.incarnation(),
                worker.host(),
                worker.zone(),
                worker.slotCount(),
                worker.loopAddresses());
    }
}
