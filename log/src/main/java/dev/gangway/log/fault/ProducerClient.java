package dev.gangway.log.fault;

/**
 * What a Produce request reveals about its client.
 *
 * @param requestTimeoutMs the client's own only in Java
 * @param requestLimit how many unanswered requests the client is known to allow; 1 unless it has recently had several
 */
public record ProducerClient(Kind kind, int requestTimeoutMs, int requestLimit, boolean usesTls) {
    public static final ProducerClient UNKNOWN = new ProducerClient(Kind.OTHER, 0, 1);

    public ProducerClient(Kind kind, int requestTimeoutMs, int requestLimit) {
        this(kind, requestTimeoutMs, requestLimit, false);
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
