package dev.gangway.protocol.log;

/** Why the log may keep the producers of a topic waiting. The order is stored, so new values go at the end. */
public enum Fault {
    /** The shard's leader paused, or its commits stalled. */
    DELAY,
    /** A shard of the topic has no leader that accepts batches. */
    UNAVAILABLE,
    LEADER_CHANGE,
    /** A node that is not the serving leader refused a batch. */
    REFUSAL,
    /** Batches are being refused for lack of disk space. */
    NO_SPACE,
    /** A node neither answers nor closes its connections, so clients wait for their request timeout. */
    SILENT_NODE,
    /** A node that producers need is back from a restart or a network partition. */
    RECONNECT,
    /** The topic has never had a record, so its first producers and the log's code for them are cold. */
    COLD_START,
    /** Another input topic is unavailable. A producer that writes to both blocks once its buffer is full. */
    OTHER_TOPIC
}
