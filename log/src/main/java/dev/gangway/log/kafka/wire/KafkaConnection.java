package dev.gangway.log.kafka.wire;

import dev.gangway.log.fault.ClientQueue;
import dev.gangway.log.kafka.topology.ClientView;
import dev.gangway.log.memory.ResponseBudget;
import dev.gangway.log.node.PartitionService.AbortReason;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.ConnectionBudget;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.MalformedFrameException;
import dev.gangway.runtime.Permissions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the requests of one client in order, and sends their responses in order.
 *
 * <p>Consecutive produce requests run concurrently, so that they share a sync. Any other request runs alone. Memory is
 * bounded: no request starts while the client leaves its responses unread, and reading pauses while requests wait.
 */
final class KafkaConnection implements Connection.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaConnection.class);
    private static final int MAX_RUNNING_REQUESTS = 1024;
    private static final int MAX_RUNNING_BYTES = 8 << 20;
    private static final int MAX_WAITING_REQUESTS = 256;
    private static final int MAX_WAITING_BYTES = 1 << 20;
    private static final int MAX_UNSENT_BYTES = 1 << 20;

    private static final long UNSENT_POLL_INTERVAL_NS = 2_000_000;

    /** Is called once, after the last request has started. */
    interface CloseListener {
        void onClosed(boolean produced, boolean orderly);
    }

    private final long id;
    private final Connection connection;
    private final Environment environment;
    private final ApiTable apis;
    private final ChangeSender changeSender;
    private final ConnectionBudget.Account requestAccount;
    private final ResponseBudget.Account responseAccount;
    private final Supplier<Runnable> blockListener;
    private final ClientQueue clientQueue;
    /** Whether the connection may produce and fetch. It is asked before the first such request. */
    private final BooleanSupplier admission;

    private final Consumer<AbortReason> abortListener;
    private final CloseListener closeListener;
    private final ArrayDeque<ByteBuf> waitingFrames = new ArrayDeque<>();
    private final ArrayDeque<KafkaRequest<?>> runningRequests = new ArrayDeque<>();
    private final ClientView clientView = new ClientView();
    private final ResentCommits resentCommits;
    /** The result of {@link #blockListener}, from the client's limit of unanswered requests until its next one. */
    private @Nullable Runnable releaseListener;

    private EventLoop.@Nullable Timer releaseTimer;
    /** The oldest unanswered request, if that is a produce request. */
    private @Nullable KafkaRequest<?> awaitedRequest;

    private long waitingBytes;
    private long runningBytes;
    private boolean hasHigherRequestLimit;
    private boolean processing;
    private boolean pollScheduled;
    private boolean produced;
    private boolean fetched;
    private boolean closed;
    private boolean closedOrderly;
    private boolean closeReported;

    KafkaConnection(
            long id,
            Connection connection,
            Environment environment,
            ApiTable apis,
            ConnectionBudget requests,
            ResponseBudget responses,
            Supplier<Runnable> blockListener,
            ClientQueue clientQueue,
            ChangeSender changeSender,
            BooleanSupplier admission,
            Consumer<AbortReason> abortListener,
            CloseListener closeListener) {
        this.id = id;
        this.connection = connection;
        this.environment = environment;
        this.apis = apis;
        responseAccount = responses.openAccount(this::getUnsentBytes, () -> abortConnection(AbortReason.OVERLOAD));
        this.blockListener = blockListener;
        this.clientQueue = clientQueue;
        this.admission = admission;
        this.abortListener = abortListener;
        this.closeListener = closeListener;
        this.changeSender = changeSender;
        resentCommits = new ResentCommits(environment.loop().getNanoTime());
        requestAccount = requests.openAccount(() -> {
            LOG.warn("Closing the connection of a Kafka client: the requests of all clients exceed their limit");
            environment.loop().executeTask(() -> abortConnection(AbortReason.OVERLOAD));
        });
    }

    @Override
    public void onFrame(ByteBuf frame) {
        try {
            RequestReader.checkSize(frame);
        } catch (MalformedFrameException e) {
            reportAbort(AbortReason.REQUEST_ERROR);
            throw e;
        }
        releaseProducer();
        resentCommits.recordArrival(environment.loop().getNanoTime());
        waitingFrames.add(frame.retain());
        waitingBytes += frame.readableBytes();
        // librdkafka gives up a commit after six attempts, so each gets its full timeout, unless it waited behind
        // another.
        if (endsWait(frame) && !(isCommitting() && clientView.mayBeLibrdkafka() && canRead())) {
            // A client that needs metadata after a failover must not wait for its own long poll.
            interruptRunningRequest();
        }
        processRequests();
    }

    /** Waiting produce requests still run, since a producer with {@code acks=0} closes without waiting. */
    @Override
    public void onClose() {
        closedOrderly = waitingFrames.isEmpty() && runningRequests.stream().noneMatch(KafkaRequest::expectsResponse);
        closed = true;
        changeSender.recordClose();
        interruptRunningRequest();
        processRequests();
    }

    @Override
    public void onEviction() {
        reportAbort(AbortReason.OVERLOAD);
        onClose();
    }

    /** Any client but a mere consumer may have records queued. */
    private void reportAbort(AbortReason reason) {
        if (!closed
                && (produced || !fetched || waitingFrames.stream().anyMatch(frame -> isApi(frame, ApiKeys.PRODUCE)))) {
            abortListener.accept(reason);
        }
    }

    /** Closes the connection and drops the waiting requests. Watermarks wait for the client's return. */
    void abortConnection(AbortReason reason) {
        reportAbort(reason);
        abortWithoutHold();
    }

    void abortWithoutHold() {
        connection.close();
        closed = true;
        while (!waitingFrames.isEmpty()) {
            removeWaitingFrame().release();
        }
        changeSender.recordClose();
        interruptRunningRequest();
        processRequests();
    }

    private boolean canRead() {
        return waitingBytes < MAX_WAITING_BYTES && waitingFrames.size() < MAX_WAITING_REQUESTS;
    }

    ClientView getClientView() {
        return clientView;
    }

    ResentCommits getResentCommits() {
        return resentCommits;
    }

    ChangeSender getChangeSender() {
        return changeSender;
    }

    long getId() {
        return id;
    }

    ClientQueue getClientQueue() {
        return clientQueue;
    }

    ResponseBudget.Account getResponseAccount() {
        return responseAccount;
    }

    private long getUnsentBytes() {
        return closed ? 0 : connection.getPendingBytes();
    }

    String getPeerHost() {
        return connection.getPeerHost();
    }

    boolean usesTls() {
        return connection.getPeerIdentity().certificateExpiryMs() != null;
    }

    Permissions getPermissions() {
        return connection.getPeerIdentity().permissions();
    }

    ByteBufAllocator getAllocator() {
        return environment.network().getAllocator();
    }

    /** Sends the finished responses and starts what can start. A handler may call it from within itself. */
    void processRequests() {
        if (processing) {
            return;
        }
        processing = true;
        sendFinishedResponses();
        while (!waitingFrames.isEmpty() && canStart(waitingFrames.element())) {
            startRequest(removeWaitingFrame());
            sendFinishedResponses();
        }
        processing = false;
        reportRequestLimit();
        reportResponseWait();
        // The log has copied the batches of a running produce request, and bounds them itself.
        requestAccount.setBufferedBytes(waitingBytes + (isProducing() ? 0 : runningBytes));
        responseAccount.updateUnsentBytes();
        if (!closed) {
            connection.setReadEnabled(canRead());
        } else if (waitingFrames.isEmpty() && !closeReported) {
            closeReported = true;
            closeListener.onClosed(produced, closedOrderly);
        }
    }

    private void reportRequestLimit() {
        int requestCount = runningRequests.size() + waitingFrames.size();
        hasHigherRequestLimit |= requestCount > ClientQueue.MAX_IN_FLIGHT_REQUESTS;
        boolean atLimit = !hasHigherRequestLimit && requestCount == ClientQueue.MAX_IN_FLIGHT_REQUESTS && isProducing();
        if (atLimit && releaseListener == null) {
            releaseListener = blockListener.get();
        }
        if (hasHigherRequestLimit || closed) {
            clientQueue.stopTracking();
        }
        clientQueue.updateLimit(atLimit);
    }

    private void reportResponseWait() {
        KafkaRequest<?> request =
                isProducing() && runningRequests.element().expectsResponse() ? runningRequests.element() : null;
        if (request != awaitedRequest) {
            awaitedRequest = request;
            clientQueue.getResponseWait().endWait();
            if (request != null) {
                clientQueue.getResponseWait().beginWait(request.getOldestBatchTimeMs());
            }
        }
    }

    private void releaseProducer() {
        if (releaseListener != null) {
            releaseListener.run();
            releaseListener = null;
        }
        if (releaseTimer != null) {
            releaseTimer.cancel();
            releaseTimer = null;
        }
    }

    private void sendFinishedResponses() {
        while (!runningRequests.isEmpty() && runningRequests.element().isFinished()) {
            KafkaRequest<?> request = runningRequests.remove();
            runningBytes -= request.getSizeInBytes();
            if (releaseListener != null && releaseTimer == null) {
                releaseTimer =
                        environment.loop().scheduleTask(ClientQueue.NEXT_REQUEST_TIMEOUT_NS, this::releaseProducer);
            }
            ByteBuf response = request.getEncodedResponse();
            if (response != null) {
                connection.sendFrame(response);
            }
            changeSender.recordResponse(request.getBody(), !waitingFrames.isEmpty());
            if (changeSender.mustClose()) {
                abortConnection(AbortReason.REQUEST_ERROR);
            }
        }
    }

    private boolean canStart(ByteBuf frame) {
        if (getUnsentBytes() > MAX_UNSENT_BYTES) {
            schedulePoll();
            return false;
        }
        return runningRequests.isEmpty()
                || (isApi(frame, ApiKeys.PRODUCE)
                        && isProducing()
                        && runningRequests.size() < MAX_RUNNING_REQUESTS
                        && runningBytes < MAX_RUNNING_BYTES);
    }

    private boolean isProducing() {
        return !runningRequests.isEmpty() && runningRequests.element().getApiKey() == ApiKeys.PRODUCE;
    }

    private void schedulePoll() {
        if (!pollScheduled) {
            pollScheduled = true;
            environment.loop().scheduleTask(UNSENT_POLL_INTERVAL_NS, () -> {
                pollScheduled = false;
                processRequests();
            });
        }
    }

    private void startRequest(ByteBuf frame) {
        try {
            if (!closed || isApi(frame, ApiKeys.PRODUCE)) {
                decodeAndDispatch(new RequestReader(frame));
            }
        } catch (MalformedFrameException e) {
            LOG.warn("Closing the connection of a Kafka client: {}", e.getMessage());
            abortConnection(AbortReason.REQUEST_ERROR);
        } finally {
            frame.release();
        }
    }

    private void decodeAndDispatch(RequestReader reader) {
        ApiKeys key = reader.peekApiKey();
        short version = reader.peekApiVersion();
        resentCommits.recordStart(key);
        if (!apis.supportsVersion(key, version)) {
            if (key != ApiKeys.API_VERSIONS) {
                throw new MalformedFrameException("api=" + key.name + " version=" + version + " is not supported");
            }
            // Version 0 of the response tells a newer client which version to retry with.
            ApiMessage response = apis.describeVersions(Errors.UNSUPPORTED_VERSION);
            connection.sendFrame(
                    ResponseWriter.encodeResponse(getAllocator(), reader.peekCorrelationId(), response, (short) 0, 0));
            return;
        }
        RequestHeaderData header = reader.readMessage(new RequestHeaderData(), key.requestHeaderVersion(version));
        ApiMessage body = LegacyProduce.isLegacy(key, version)
                ? LegacyProduce.readRequest(reader)
                : reader.readMessage(key.messageType.newRequest(), version);
        boolean wasAdmitted = produced || fetched;
        produced |= key == ApiKeys.PRODUCE;
        fetched |= key == ApiKeys.FETCH;
        if (!wasAdmitted && (produced || fetched) && !closed && !admission.getAsBoolean()) {
            abortConnection(AbortReason.OVERLOAD);
            return;
        }
        KafkaRequest<?> request = new KafkaRequest<>(this, header, body, reader);
        runningRequests.add(request);
        runningBytes += request.getSizeInBytes();
        if (key == ApiKeys.PRODUCE) {
            clientQueue.recordRequest(runningRequests.size());
        }
        apis.dispatchRequest(key, request);
        if (!waitingFrames.isEmpty()
                && (isCommitting()
                        ? waitingFrames.stream().anyMatch(this::endsWait)
                        : endsWait(waitingFrames.element()))) {
            request.interruptWait();
        }
    }

    private boolean isCommitting() {
        return !runningRequests.isEmpty() && runningRequests.element().getApiKey() == ApiKeys.OFFSET_COMMIT;
    }

    /**
     * Whether the running request should stop waiting for the sake of {@code frame}. librdkafka closes its connection after a
     * failed commit, so commits fail only together with the response to a heartbeat, or to let the node read one.
     */
    private boolean endsWait(ByteBuf frame) {
        return !isApi(frame, ApiKeys.FETCH) && !(isCommitting() && isApi(frame, ApiKeys.OFFSET_COMMIT) && canRead());
    }

    private void interruptRunningRequest() {
        if (!runningRequests.isEmpty()) {
            runningRequests.element().interruptWait();
        }
    }

    private ByteBuf removeWaitingFrame() {
        ByteBuf frame = waitingFrames.remove();
        waitingBytes -= frame.readableBytes();
        return frame;
    }

    private static boolean isApi(ByteBuf frame, ApiKeys key) {
        return frame.getShort(frame.readerIndex()) == key.id;
    }
}
