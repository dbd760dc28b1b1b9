package dev.gangway.log.fault;

/**
 * What a Produce request reveals about its client.
 *
 * @param requestTimeoutMs the client's own only in Java
 * @param requestLimit how many unanswered requests the client is known to allow; 1 unless it has recently had several
 * @param getsHints whether its responses can name a new leader
 */
public record ProducerClient(Kind kind, int requestTimeoutMs, int requestLimit, boolean usesTls, boolean getsHints) {
    public static final ProducerClient UNKNOWN = new ProducerClient(Kind.OTHER, 0, 1);

    public ProducerClient(Kind kind, int requestTimeoutMs, int requestLimit) {
        this(kind, requestTimeoutMs, requestLimit, false, kind != Kind.OTHER);
    }

    /** How a client leaves a silent node. */
    public enum Kind {
        /** At once, after any response from a live node: librdkafka 2.5 and later. */
        REDIRECTED,
        /** Within its request timeout after it has begun to refresh its metadata. */
        JAVA,
        OTHER
    }
}
