package dev.gangway.log.warmup;

import dev.gangway.protocol.log.LogResponse;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.Network;
import dev.gangway.runtime.inmemory.InMemoryNetwork;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.function.Consumer;

/**
 * Runs the log's produce, replicate, append and fetch code on sample data, so that its classes are loaded and
 * compiled before the first client arrives. The nodes have no socket and no file, and share no state with a real one.
 * See journal/decisions/log-warm-up.md.
 *
 * <p>A round sends one request of every producer, member and consumer. An unexpected response throws on the event loop.
 */
public final class LogWarmUp {
    private final Network network;

    private final SampleRequests requests;
    private final Connection producer;
    private final Connection consumer;
    private final Connection worker;
    private final int roundCount;
    private final Runnable completionListener;
    private int round = -1;
    private int pendingResponseCount;
    /** A fetch from an old clock would read events from index files, which the disk has discarded. */
    private long inputClockMs;

    private LogWarmUp(Network network, int roundCount, Runnable completionListener) {
        this.roundCount = roundCount;
        this.completionListener = completionListener;
        this.network = network;
        requests = new SampleRequests(network.getAllocator());

        producer = openConnection(ScratchCluster.LEADER.kafkaAddress(), frame -> {});
        consumer = openConnection(ScratchCluster.LEADER.kafkaAddress(), this::checkRows);
        worker = openConnection(ScratchCluster.LEADER.address(), this::handleLogResponse);
    }

    /**
     * Starts {@code roundCount} rounds. The nodes keep their timers and buffers, so the caller afterwards stops {@code
     * loop} and drops {@code allocator}; neither may serve anything else.
     */
    public static void start(EventLoop loop, ByteBufAllocator allocator, int roundCount, Runnable completionListener) {
        Network network = new InMemoryNetwork(loop, allocator);
        Runnable startRounds = () -> new ScratchCluster(
                        new Environment(loop, network),
                        () -> new LogWarmUp(network, roundCount, completionListener).sendHandshake())
                .start();
        loop.executeTask(() -> new HandoverWarmUp(loop, allocator, startRounds).start());
    }

    private Connection openConnection(Address address, Consumer<ByteBuf> responseHandler) {
        return network.connect(address, new Connection.Listener() {
            @Override
            public void onFrame(ByteBuf frame) {
                responseHandler.accept(frame);
                if (--pendingResponseCount == 0) {
                    startNextRound();
                }
            }

            @Override
            public void onClose() {
                throw new IllegalStateException("address=" + address + " closed the connection in round=" + round);
            }
        });
    }

    private void sendHandshake() {
        requests.encodeHandshake().forEach(frame -> sendRequest(producer, frame));
    }

    private void startNextRound() {
        if (++round == roundCount) {
            completionListener.run();
            return;
        }
        for (int index = 0; index < SampleRequests.PRODUCER_COUNT; index++) {
            sendRequest(producer, requests.encodeProduce(round, index));
        }
        sendRequest(consumer, requests.encodeKafkaFetch(round));

        for (int memberIndex = 0; memberIndex < SampleRequests.MEMBER_COUNT; memberIndex++) {
            sendRequest(worker, requests.encodeFetchInput(round, memberIndex, inputClockMs));
            sendRequest(worker, requests.encodeFetchChangelog(round, memberIndex));
            sendRequest(worker, requests.encodeAppend(round, memberIndex));
        }
    }

    private void sendRequest(Connection connection, ByteBuf frame) {
        pendingResponseCount++;
        connection.sendFrame(frame);
    }

    private void checkRows(ByteBuf frame) {
        if (frame.readableBytes() < requests.getOutputBytes()) {
            throw new IllegalStateException("the fetch of round=" + round + " lacks rows");
        }
    }

    private void handleLogResponse(ByteBuf frame) {
        LogResponse response = LogResponse.CODEC.decodeMessage(frame);
        if (response instanceof LogResponse.Failure failure) {
            throw new IllegalStateException("a request of round=" + round + " failed: " + failure.detail());
        } else if (response instanceof LogResponse.Input input) {
            inputClockMs = input.partitions().get(0).clockMs();
        }
    }
}
