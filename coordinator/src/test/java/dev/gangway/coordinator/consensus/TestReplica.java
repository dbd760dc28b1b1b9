package dev.gangway.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A real Ratis replica whose state is the list of the numbers that it has applied. */
final class TestReplica implements MetadataLog.StateMachine, AutoCloseable {
    private final ExecutorEventLoop loop = new ExecutorEventLoop();
    private final List<Long> values = new ArrayList<>();
    private final String nodeId;
    private final RatisMetadataLog log;
    private volatile boolean leading;
    private volatile int commandBytes = 200;

    TestReplica(ConsensusConfig config) {
        nodeId = config.nodeId();
        log = new RatisMetadataLog(config, loop);
    }

    void start() {
        loop.callOnLoop(() -> {
            log.start(this);
            return null;
        });
    }

    @Override
    public void applyCommand(byte[] command) {
        values.add(ByteBuffer.wrap(command).getLong());
    }

    @Override
    public StreamedContent captureSnapshot() {
        ByteBuffer snapshot = ByteBuffer.allocate(Long.BYTES * values.size());
        values.forEach(snapshot::putLong);
        return output -> output.write(snapshot.array());
    }

    @Override
    public void restoreSnapshot(InputStream snapshot) throws IOException {
        assertThat(leading).isFalse();
        values.clear();
        for (ByteBuffer buffer = ByteBuffer.wrap(snapshot.readAllBytes()); buffer.hasRemaining(); ) {
            values.add(buffer.getLong());
        }
    }

    @Override
    public void onLeadershipChange(boolean isLeading, @Nullable String leaderId) {
        assertThat(leading && isLeading).as("leadership announced twice").isFalse();
        leading = isLeading;
    }

    /** If this replica leads, proposes the numbers from the size of its state up to {@code endValue}. */
    void proposeUpTo(int endValue) {
        loop.executeTask(() -> {
            for (long value = values.size(); leading && value < endValue; value++) {
                log.appendCommand(encodeCommand(value));
            }
        });
    }

    void setCommandBytes(int newCommandBytes) {
        commandBytes = newCommandBytes;
    }

    /** The padding is not zero, so that every zeroed block damages a command. */
    private byte[] encodeCommand(long value) {
        byte[] command = new byte[commandBytes];
        Arrays.fill(command, (byte) 'x');
        return ByteBuffer.wrap(command).putLong(value).array();
    }

    /** If this replica leads, proposes the number 0. */
    void proposeZero() {
        loop.executeTask(() -> {
            if (leading) {
                log.appendCommand(new byte[Long.BYTES]);
            }
        });
    }

    List<Long> getValues() {
        return loop.callOnLoop(() -> List.copyOf(values));
    }

    String getIdentity() {
        return loop.callOnLoop(log::getIdentity);
    }

    String getNodeId() {
        return nodeId;
    }

    RatisMetadataLog getLog() {
        return log;
    }

    boolean isLeading() {
        return leading;
    }

    @Override
    public void close() {
        try (loop) {
            log.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
