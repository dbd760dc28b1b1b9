package dev.gangway.coordinator.consensus;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.tls.TlsCredentials;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;

/** The Ratis settings that differ from its defaults. See journal/decisions/consensus-tuning.md. */
final class RatisSettings {
    private static final SizeInBytes MAX_APPEND_SIZE = SizeInBytes.valueOf("4MB");

    private RatisSettings() {}

    static RaftProperties createProperties(ConsensusConfig config, Path storageDirectory) {
        RaftProperties properties = new RaftProperties();
        RaftServerConfigKeys.setStorageDir(properties, List.of(storageDirectory.toFile()));
        configureTransport(properties, config.getBindAddress());
        configureElections(properties);
        configureLog(properties, config.snapshotIntervalEntries());
        return properties;
    }

    /** Every use of the port needs a certificate with the node role. */
    static @Nullable GrpcTlsConfig createTlsConfig(ConsensusConfig config) {
        TlsCredentials credentials = config.credentials();
        return credentials == null
                ? null
                : new GrpcTlsConfig(credentials.getKeyManager(), credentials.getNodeTrustManager(), true);
    }

    private static void configureTransport(RaftProperties properties, Address address) {
        GrpcConfigKeys.Server.setHost(properties, address.host());
        GrpcConfigKeys.Server.setPort(properties, address.port());
        // A reconnect waits 3 s for each channel to close, and entries are too small to delay a heartbeat.
        GrpcConfigKeys.Server.setHeartbeatChannel(properties, false);
        RaftServerConfigKeys.Log.Appender.setWaitTimeMin(properties, TimeDuration.ZERO);
        // The default backs off to 5 s, during which a follower that has returned gets no heartbeat.
        RaftServerConfigKeys.Log.Appender.setRetryPolicy(properties, "1ms,3, 100ms," + (Integer.MAX_VALUE - 3));
    }

    private static void configureElections(RaftProperties properties) {
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toDuration(300));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toDuration(600));
        // A follower that was itself delayed by this much waits for another election timeout.
        RaftServerConfigKeys.setSleepDeviationThreshold(properties, toDuration(100));
        // With the default of 10 s, a deposed leader that has the only complete log blocks every election that long.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, toDuration(500));
        // By default a pause of 60 s closes the server.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
        RaftServerConfigKeys.setStagingTimeout(properties, toDuration(2000));
    }

    private static void configureLog(RaftProperties properties, int snapshotIntervalEntries) {
        // Commit index entries double the fsyncs, and serve only a restart on the same storage, which never happens.
        RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
        // Composing identifies a batch by its first index, so it would acknowledge a longer resend without storing it.
        RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, MAX_APPEND_SIZE);
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(512L * snapshotIntervalEntries));
        RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf("1MB"));
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
        RaftServerConfigKeys.Log.setPurgePreservationLogNum(properties, snapshotIntervalEntries / 8);
        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
        RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, snapshotIntervalEntries);
        RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
        RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
    }

    private static TimeDuration toDuration(int milliseconds) {
        return TimeDuration.valueOf(milliseconds, TimeUnit.MILLISECONDS);
    }
}
