package dev.gangway.shuffle;

import dev.gangway.runtime.Address;

/** Chooses the third member of a {@link Detour}. All connections between two hosts share their delays, so it is on a third host. */
final class DetourRoutes {
    private final ShuffleConfig config;
    private final boolean hasThreeHosts;

    /** Rotates, so that successive detours use different members. */
    private int firstCandidate;

    DetourRoutes(ShuffleConfig config) {
        this.config = config;
        hasThreeHosts =
                config.addresses().stream().map(Address::host).distinct().count() >= 3;
        firstCandidate = config.memberIndex();
    }

    boolean hasRoute(int peer) {
        return hasThreeHosts && !shareHost(config.memberIndex(), peer);
    }

    /** Prefers a member whose connections to both ends are open. Requires {@link #hasRoute}. */
    int chooseIntermediary(int peer) {
        int self = config.memberIndex();
        int memberCount = config.addresses().size();
        int best = -1;
        int bestOpenCount = -1;
        for (int offset = 0; offset < memberCount && bestOpenCount < 2; offset++) {
            int candidate = (firstCandidate + offset) % memberCount;
            int openCount = countConnections(candidate, self) + countConnections(candidate, peer);
            if (openCount > bestOpenCount && !shareHost(candidate, self) && !shareHost(candidate, peer)) {
                best = candidate;
                bestOpenCount = openCount;
            }
        }
        firstCandidate = best + 1;
        return best;
    }

    private int countConnections(int first, int second) {
        return config.cells().arePeers(first, second, config.roundCount()) ? 1 : 0;
    }

    boolean shareHost(int first, int second) {
        return config.addresses()
                .get(first)
                .host()
                .equals(config.addresses().get(second).host());
    }
}
