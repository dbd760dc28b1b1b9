package dev.gangway.log.kafka.wire;

import dev.gangway.log.fault.ClientQueue;
import dev.gangway.log.kafka.topology.ClientView;
import dev.gangway.log.memory.ResponseBudget;
import dev.gangway.log.node.PartitionService.AbortReason;
import dev.gangway.runtime.Permissions;
import dev.gangway.runtime.Role;
import io.netty.buffer.ByteBuf;
import java.util.Objects;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.BaseRecords;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A decoded request. Its handler finishes it exactly once, at any time, even if the connection has closed. */
public final class KafkaRequest<T extends ApiMessage> {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaRequest.class);

    private final KafkaConnection connection;
    private final RequestHeaderData header;
    private final T body;
    private final RequestReader reader;
    private final int sizeInBytes;
    private @Nullable Runnable interruptHandler;
    private @Nullable ByteBuf encodedResponse;
    private boolean finished;
    private long oldestBatchTimeMs = Long.MAX_VALUE;
    private boolean isInterrupted;

    KafkaRequest(KafkaConnection connection, RequestHeaderData header, T body, RequestReader reader) {
        this.connection = connection;
        this.header = header;
        this.body = body;
        this.reader = reader;
        sizeInBytes = reader.buffer().limit();
    }

    public T getBody() {
        return body;
    }

    public short getVersion() {
        return header.requestApiVersion();
    }

    int getCorrelationId() {
        return header.correlationId();
    }

    public String getClientId() {
        return Objects.requireNonNullElse(header.clientId(), "");
    }

    /** In Kafka's form, with a leading slash. */
    public String getClientHost() {
        return "/" + connection.getPeerHost();
    }

    public long getConnectionId() {
        return connection.getId();
    }

    /** {@code timeMs} is the creation time of a batch in this produce request. */
    public void recordBatchTime(long timeMs) {
        oldestBatchTimeMs = Math.min(oldestBatchTimeMs, timeMs);
    }

    long getOldestBatchTimeMs() {
        return oldestBatchTimeMs;
    }

    public ClientQueue getClientQueue() {
        return connection.getClientQueue();
    }

    public boolean hasRole(Role role) {
        return getPermissions().hasRole(role);
    }

    public boolean usesTls() {
        return connection.usesTls();
    }

    public Permissions getPermissions() {
        return connection.getPermissions();
    }

    /** The bytes of a records field of the body, as a slice of the frame that is valid until the handler returns. */
    public ByteBuf sliceRecords(BaseRecords records) {
        return reader.sliceRecords(records);
    }

    /** {@code handler} runs at most once, if the request should stop waiting: another is queued, or the client left. */
    public void setInterruptHandler(Runnable handler) {
        interruptHandler = handler;
    }

    public ChangeSender getChangeSender() {
        return connection.getChangeSender();
    }

    public ResentCommits getResentCommits() {
        return connection.getResentCommits();
    }

    public ClientView getClientView() {
        return connection.getClientView();
    }

    public ResponseBudget.Account getResponseAccount() {
        return connection.getResponseAccount();
    }

    public boolean expectsResponse() {
        return !(body instanceof ProduceRequestData produce && produce.acks() == 0);
    }

    public void sendResponse(ApiMessage response) {
        sendResponse(response, 0);
    }

    /** {@code referencedBytes} is the sum of {@link BufferRecords#getReferencedBytes} over the response. */
    public void sendResponse(ApiMessage response, int referencedBytes) {
        if (finished) {
            throw new IllegalStateException("api=" + getApiKey() + " was answered twice");
        }
        finished = true;
        interruptHandler = null;
        if (expectsResponse()) {
            try {
                encodedResponse = ResponseWriter.encodeResponse(
                        connection.getAllocator(), header.correlationId(), response, getVersion(), referencedBytes);
            } catch (RuntimeException e) {
                // Kafka's serializers throw a plain RuntimeException for a string of over 32,767 bytes.
                LOG.warn(
                        "Closing the connection of a Kafka client: cannot encode the response for api={} version={}: {}",
                        getApiKey(),
                        getVersion(),
                        e.toString());
                connection.abortConnection(AbortReason.REQUEST_ERROR);
            }
        }
        connection.processRequests();
    }

    /** Also drops the client's later requests. It is the only way to report an error to a client that expects no response. */
    public void closeConnection(AbortReason reason) {
        connection.abortConnection(reason);
    }

    ApiKeys getApiKey() {
        return ApiKeys.forId(header.requestApiKey());
    }

    int getSizeInBytes() {
        return sizeInBytes;
    }

    boolean isFinished() {
        return finished;
    }

    @Nullable
    ByteBuf getEncodedResponse() {
        return encodedResponse;
    }

    public boolean isInterrupted() {
        return isInterrupted;
    }

    void interruptWait() {
        isInterrupted = true;
        Runnable handler = interruptHandler;
        interruptHandler = null;
        if (handler != null) {
            handler.run();
        }
    }
}
