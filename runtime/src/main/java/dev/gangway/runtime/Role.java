package dev.gangway.runtime;

/** A permission that a TLS certificate grants. */
public enum Role {
    PRODUCE,
    CONSUME,
    ADMIN,
    /** Only what every role permits: reading metadata, status and metrics. */
    MONITOR,
    /** A node of the cluster. Required on every internal port. */
    NODE
}
