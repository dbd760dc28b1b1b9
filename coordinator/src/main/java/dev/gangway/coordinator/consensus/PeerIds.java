package dev.gangway.coordinator.consensus;

/** A Raft peer id is {@code NODE_ID@INCARNATION_ID}, so a voter that may have lost state never reappears. */
final class PeerIds {
    private PeerIds() {}

    static String createPeerId(String nodeId, String incarnationId) {
        return nodeId + '@' + incarnationId;
    }

    static String getNodeId(String peerId) {
        return peerId.substring(0, peerId.lastIndexOf('@'));
    }
}
