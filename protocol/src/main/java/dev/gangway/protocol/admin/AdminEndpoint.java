package dev.gangway.protocol.admin;

/** The routes of the HTTP API. A command is a POST of its {@link AdminRequest}; a query is a GET. */
public enum AdminEndpoint {
    GET_COORDINATOR_STATUS("coordinator"),
    GET_CLUSTER_STATUS("cluster"),
    LIST_JOBS("jobs"),
    GET_JOB_STATUS("jobs/"),
    LIST_TOPICS("topics"),
    DESCRIBE_TOPIC("topics/"),
    GET_TOPIC_SCHEMA("schemas/"),
    GET_VERSION("versions/"),
    SUBMIT_JOB("commands/submit-job"),
    UPDATE_JOB("commands/update-job"),
    PLAN_UPDATE("commands/plan-update"),
    CANCEL_JOB("commands/cancel-job"),
    SUSPEND_JOB("commands/suspend-job"),
    RESUME_JOB("commands/resume-job"),
    CREATE_TOPIC("commands/create-topic"),
    ALTER_TOPIC("commands/alter-topic"),
    DELETE_TOPIC("commands/delete-topic"),
    DRAIN_NODE("commands/drain-node"),
    UNDRAIN_NODE("commands/undrain-node"),
    REMOVE_NODE("commands/remove-node"),
    ABANDON_REPLICAS("commands/abandon-replicas"),
    FINALIZE_UPGRADE("commands/finalize-upgrade"),
    CREATE_BACKUP("commands/create-backup"),
    ACCEPT_COORDINATORS("commands/accept-coordinators"),
    ACCEPT_DATA_LOSS("commands/accept-data-loss"),
    FORCE_RECOVERY("commands/force-recovery");

    private static final String PREFIX = "/api/v1/";

    private final String path;

    AdminEndpoint(String relativePath) {
        path = PREFIX + relativePath;
    }

    /** If {@link #takesName()}, the percent-encoded name follows this path. */
    public String getPath() {
        return path;
    }

    public boolean takesName() {
        return path.endsWith("/");
    }

    public boolean isCommand() {
        return path.startsWith(PREFIX + "commands/");
    }
}
