package dev.gangway.log.kafka.topology;

import dev.gangway.log.fault.ProducerClient;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.runtime.Address;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The failed nodes that the client of one connection has not yet been told about.
 *
 * <p>librdkafka closes its connection to a broker whose address changes, and retries the requests on it. So a
 * <em>redirect</em> advertises a failed node's broker id at this node's address, which the client can reach and whose
 * certificate it has accepted. Other clients get none: they would keep the connection, and ask it for metadata.
 * journal/decisions/redirect.md has the clients' rules.
 */
public final class ClientView {
    // The versions that librdkafka uses from 2.5 on, although the node offers newer ones.
    private static final int LIBRDKAFKA_API_VERSIONS_VERSION = 3;
    private static final int LIBRDKAFKA_PRODUCE_VERSION = 10;

    /** The software of librdkafka 2.10 or later, which resets a partition's fetch backoff at a new leader. */
    private static final Pattern BACKOFF_RESET_PATTERN = Pattern.compile("rdkafka-v?(2\\.[1-9]\\d|[3-9]\\.)");

    /** The brokers that have failed since this connection's first request. */
    private final Set<Integer> lostBrokerIds = new TreeSet<>();
    /** The brokers that had failed before it, which the client may not know at all. */
    private final Set<Integer> earlierBrokerIds = new TreeSet<>();
    /** The brokers that are listed as alive, but from which a producer is due a redirect. */
    private final Set<Integer> unusableBrokerIds = new TreeSet<>();

    private Set<String> unusableNodeIds = Set.of();
    private @Nullable ClusterView view;
    private boolean isLibrdkafka;
    private boolean isJava;
    private boolean resetsFetchBackoff;
    /** Whether every request has had the form of librdkafka's, whose name an application may replace. */
    private boolean matchesLibrdkafka;

    /** Whether the response to the last Produce or Fetch request can have a {@link LeaderHint}. */
    private boolean carriesHints = true;

    private boolean isRefreshDue;

    /** The leader of a partition and the addresses of brokers, for a Produce or Fetch response (KIP-951). */
    public record LeaderHint(int leaderId, int leaderEpoch, Map<Integer, Address> addressesByBrokerId) {}

    /** The bindings of librdkafka replace its name, and most of them keep it in the version. */
    public void setSoftware(String name, String version) {
        isLibrdkafka = name.startsWith("confluent-kafka") || name.contains("rdkafka") || version.contains("rdkafka");
        isJava = name.equals("apache-kafka-java");
        resetsFetchBackoff = BACKOFF_RESET_PATTERN.matcher(name + "-" + version).find();
    }

    /** Whether a consumer follows a {@link LeaderHint} without a backoff. Follows {@link #recordRequest}. */
    public boolean fetchesFromNewLeaderAtOnce() {
        return carriesHints && (isJava || resetsFetchBackoff);
    }

    /** Follows {@link #setSoftware}. librdkafka counts its requests to a broker from 1, and most other clients from 0. */
    public void recordHandshake(int version, int correlationId) {
        matchesLibrdkafka = !isJava && version == LIBRDKAFKA_API_VERSIONS_VERSION && correlationId > 0;
    }

    public boolean mayBeLibrdkafka() {
        return isLibrdkafka || matchesLibrdkafka;
    }

    /** Follows {@link #recordRequest}. librdkafka sends one partition in each request. */
    @SuppressWarnings("ReferenceEquality") // The set is replaced whenever it changes.
    public void recordProduce(int version, ProduceRequestData request, Set<String> currentUnusableNodeIds) {
        matchesLibrdkafka = matchesLibrdkafka
                && version == LIBRDKAFKA_PRODUCE_VERSION
                && request.topicData().size() == 1
                && request.topicData().iterator().next().partitionData().size() == 1;
        if (currentUnusableNodeIds != unusableNodeIds) {
            unusableNodeIds = currentUnusableNodeIds;
            Objects.requireNonNull(view).getNodes().stream()
                    .filter(node -> unusableNodeIds.contains(node.id()))
                    .forEach(node -> unusableBrokerIds.add(node.brokerId()));
        }
    }

    /** Call for each Produce or Fetch request. */
    public void recordRequest(ClusterView currentView, boolean responseCarriesHints) {
        updateView(currentView);
        carriesHints = responseCarriesHints;
    }

    public ProducerClient.Kind classifyProducer() {
        if ((isLibrdkafka || matchesLibrdkafka) && carriesHints) {
            return ProducerClient.Kind.REDIRECTED;
        }
        return isJava ? ProducerClient.Kind.JAVA : ProducerClient.Kind.OTHER;
    }

    /** Whether a node has failed since the previous call. */
    public boolean pollNodeFailure() {
        boolean wasDue = isRefreshDue;
        isRefreshDue = false;
        return wasDue;
    }

    /**
     * The redirects for a Metadata response, if hints cannot carry them. A newer librdkafka moves its group only if that
     * response omits the broker. An older one takes an unknown id at a known address for that broker's new id, so it gets
     * only those of brokers that were alive during this connection.
     */
    public Map<Integer, Address> pollRedirects(ClusterView currentView) {
        updateView(currentView);
        return isLibrdkafka && canRedirect(currentView) && !carriesHints
                ? removeRedirects(lostBrokerIds, currentView)
                : Map.of();
    }

    /** Null unless a partition's response with {@code errorCode} can name a new leader, or carry a redirect that is due. */
    public @Nullable LeaderHint pollHint(ClusterView currentView, int shardId, short errorCode) {
        return pollHint(currentView, shardId, errorCode == Errors.NOT_LEADER_OR_FOLLOWER.code());
    }

    /** {@code hasMoved} tells that the partition's request was refused or forwarded. */
    public @Nullable LeaderHint pollHint(ClusterView currentView, int shardId, boolean hasMoved) {
        if (!carriesHints) {
            return null;
        }
        updateView(currentView);
        boolean isRedirectDue = canRedirect(currentView)
                && !(lostBrokerIds.isEmpty() && earlierBrokerIds.isEmpty() && unusableBrokerIds.isEmpty());
        LogNodeInfo leader = hasMoved || isRedirectDue ? currentView.findLiveLeader(shardId) : null;
        if (leader == null || (currentView.isLocal(leader) && !isRedirectDue)) {
            return null;
        }
        Map<Integer, Address> addresses = new LinkedHashMap<>();
        if (isRedirectDue) {
            addresses.putAll(removeRedirects(lostBrokerIds, currentView));
            addresses.putAll(removeRedirects(earlierBrokerIds, currentView));
            addresses.putAll(removeRedirects(unusableBrokerIds, currentView));
            // Before 2.10, an unknown id replaces that of the broker at its address, so this node's own id must follow.
            LogNodeInfo local = getLocalNode(currentView);
            addresses.put(local.brokerId(), local.kafkaAddress());
        }
        addresses.put(leader.brokerId(), leader.kafkaAddress());
        return new LeaderHint(leader.brokerId(), currentView.getLeaderEpoch(), addresses);
    }

    private static LogNodeInfo getLocalNode(ClusterView currentView) {
        return Objects.requireNonNull(currentView.findNode(currentView.getLocalNodeId()));
    }

    /** A node that was removed is not in its own topology. */
    private boolean canRedirect(ClusterView currentView) {
        return (isLibrdkafka || matchesLibrdkafka) && currentView.findNode(currentView.getLocalNodeId()) != null;
    }

    private static Map<Integer, Address> removeRedirects(Set<Integer> brokerIds, ClusterView currentView) {
        Map<Integer, Address> addresses = new TreeMap<>();
        brokerIds.forEach(
                brokerId -> addresses.put(brokerId, getLocalNode(currentView).kafkaAddress()));
        brokerIds.clear();
        return addresses;
    }

    @SuppressWarnings("ReferenceEquality") // A view is replaced whenever it changes.
    private void updateView(ClusterView currentView) {
        if (currentView == view) {
            return;
        }
        List<Integer> liveIds =
                currentView.getLiveNodes().stream().map(LogNodeInfo::brokerId).toList();
        Set<Integer> failedIds = view == null ? earlierBrokerIds : lostBrokerIds;
        for (LogNodeInfo node : view == null ? currentView.getNodes() : view.getLiveNodes()) {
            if (!liveIds.contains(node.brokerId())) {
                failedIds.add(node.brokerId());
                isRefreshDue |= view != null;
            }
        }
        liveIds.forEach(lostBrokerIds::remove);
        liveIds.forEach(earlierBrokerIds::remove);
        view = currentView;
    }
}
