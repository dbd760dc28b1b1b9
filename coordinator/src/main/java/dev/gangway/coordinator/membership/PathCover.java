package dev.gangway.coordinator.membership;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses few nodes without which no broken path remains: a greedy vertex cover. See journal/decisions/broken-paths.md.
 *
 * <p>The workers of a host share its network, so they are one {@link Suspect} for the paths that leave the host. The
 * suspect with the most distinct counterparts comes first. A tie goes to a log node, whose exclusion restarts nothing.
 */
final class PathCover {
    /**
     * A broken path between two live nodes.
     *
     * @param failsHandshakes whether a check would detect the same fault on another path
     * @param requiredIds the ends that were still in use after their exclusion
     */
    record Edge(Session worker, Session target, boolean failsHandshakes, Set<String> requiredIds) {
        NetworkPath toPath() {
            return new NetworkPath(worker.getNodeId(), target.getNodeId());
        }
    }

    /** The nodes to exclude, and the edges that only they cover. */
    record Choice(List<Session> nodes, List<Edge> edges) {}

    /** One node, or the workers of the host {@code name}. */
    private record Suspect(String name, boolean isHost, boolean isLogNode) {}

    private final List<Session> nodes;
    private final Set<NetworkPath> workingPaths;
    private final Predicate<String> isExcluded;
    private final boolean hasSeveralWorkerHosts;

    /** {@code nodes} are the live workers and log nodes. {@code workingPaths} have passed their last check. */
    PathCover(List<Session> nodes, Set<NetworkPath> workingPaths, Predicate<String> isExcluded) {
        this.nodes = nodes;
        this.workingPaths = workingPaths;
        this.isExcluded = isExcluded;
        hasSeveralWorkerHosts = nodes.stream()
                        .filter(WorkerSession.class::isInstance)
                        .map(Session::getHost)
                        .distinct()
                        .count()
                > 1;
    }

    /** Empty if every cover would leave no worker or no log node. */
    List<Choice> chooseNodes(List<Edge> edges) {
        List<Choice> choices = findCover(edges, true);
        return choices != null ? choices : Objects.requireNonNullElse(findCover(edges, false), List.of());
    }

    private @Nullable List<Choice> findCover(List<Edge> edges, boolean avoidsRequiredNodes) {
        List<Choice> choices = new ArrayList<>();
        // A worker that reaches nobody also has edges within its host, and its other edges already explain those.
        for (boolean betweenHosts : new boolean[] {true, false}) {
            List<Edge> remaining = edges.stream()
                    .filter(edge -> isBetweenHosts(edge) == betweenHosts && !isCovered(edge, choices))
                    .collect(Collectors.toCollection(ArrayList::new));
            while (!remaining.isEmpty()) {
                Choice next = chooseNext(remaining, choices, avoidsRequiredNodes);
                if (next == null) {
                    return null;
                }
                choices.add(next);
                remaining.removeAll(next.edges());
            }
        }
        for (Choice choice : List.copyOf(choices)) {
            List<Choice> others =
                    choices.stream().filter(other -> !other.equals(choice)).toList();
            if (edges.stream().allMatch(edge -> isCovered(edge, others))) {
                choices.remove(choice);
            }
        }
        return choices;
    }

    private @Nullable Choice chooseNext(List<Edge> edges, List<Choice> chosen, boolean avoidsRequiredNodes) {
        Map<Suspect, List<Edge>> edgesBySuspect = new LinkedHashMap<>();
        for (Edge edge : edges) {
            Stream.of(edge.worker(), edge.target())
                    .filter(end -> !avoidsRequiredNodes || !edge.requiredIds().contains(end.getNodeId()))
                    .forEach(end -> edgesBySuspect
                            .computeIfAbsent(toSuspect(edge, end), unused -> new ArrayList<>())
                            .add(edge));
        }
        Map<Suspect, Choice> candidates = new LinkedHashMap<>();
        edgesBySuspect.forEach((suspect, own) -> candidates.put(suspect, new Choice(listNodes(suspect, own), own)));
        Comparator<Map.Entry<Suspect, Choice>> order = Comparator.comparingLong(
                        (Map.Entry<Suspect, Choice> entry) -> -countCounterparts(entry.getValue()))
                .thenComparing(entry -> !entry.getKey().isLogNode())
                .thenComparing(entry -> entry.getValue().nodes().stream()
                        .map(Session::getNodeId)
                        .noneMatch(isExcluded))
                .thenComparingInt(entry -> countSlots(entry.getValue().nodes()))
                .thenComparingLong(entry -> -countInboundEdges(entry.getValue()))
                .thenComparing(entry -> entry.getKey().name());
        return candidates.entrySet().stream()
                .filter(entry -> leavesNodeOfRole(entry.getValue(), chosen))
                .min(order)
                .map(Map.Entry::getValue)
                .orElse(null);
    }

    /** A host's worker is left out if it has no edge, and a check has shown that it reaches a counterpart. */
    private List<Session> listNodes(Suspect suspect, List<Edge> edges) {
        List<Session> ends = edges.stream()
                .flatMap(edge -> Stream.of(edge.worker(), edge.target()))
                .distinct()
                .toList();
        List<Session> members = nodes.stream()
                .filter(node -> suspect.isHost()
                        ? node instanceof WorkerSession && node.getHost().equals(suspect.name())
                        : node.getNodeId().equals(suspect.name()))
                .toList();
        boolean checksApply = edges.stream().anyMatch(Edge::failsHandshakes);
        return members.stream()
                .filter(node -> ends.contains(node)
                        || !checksApply
                        || ends.stream().noneMatch(end -> !members.contains(end) && hasWorkingPath(node, end)))
                .toList();
    }

    private boolean hasWorkingPath(Session first, Session second) {
        return workingPaths.contains(new NetworkPath(first.getNodeId(), second.getNodeId()))
                || workingPaths.contains(new NetworkPath(second.getNodeId(), first.getNodeId()));
    }

    private boolean leavesNodeOfRole(Choice choice, List<Choice> chosen) {
        return nodes.stream()
                .anyMatch(node -> node.getClass() == choice.nodes().get(0).getClass()
                        && !choice.nodes().contains(node)
                        && chosen.stream().noneMatch(other -> other.nodes().contains(node)));
    }

    private long countCounterparts(Choice choice) {
        return choice.edges().stream()
                .map(edge -> toSuspect(edge, choice.nodes().contains(edge.worker()) ? edge.target() : edge.worker()))
                .distinct()
                .count();
    }

    private static long countInboundEdges(Choice choice) {
        return choice.edges().stream()
                .filter(edge -> choice.nodes().contains(edge.target()))
                .count();
    }

    private static int countSlots(Collection<Session> nodes) {
        return nodes.stream()
                .mapToInt(node -> node instanceof WorkerSession worker
                        ? worker.getRegistration().slotCount()
                        : 0)
                .sum();
    }

    private static boolean isCovered(Edge edge, List<Choice> choices) {
        return choices.stream()
                .anyMatch(choice -> !Collections.disjoint(choice.nodes(), List.of(edge.worker(), edge.target())));
    }

    private boolean isBetweenHosts(Edge edge) {
        return hasSeveralWorkerHosts
                && !edge.worker().getHost().equals(edge.target().getHost());
    }

    private Suspect toSuspect(Edge edge, Session end) {
        return end instanceof WorkerSession && isBetweenHosts(edge)
                ? new Suspect(end.getHost(), true, false)
                : new Suspect(end.getNodeId(), false, end instanceof LogSession);
    }
}
