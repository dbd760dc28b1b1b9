package dev.gangway.coordinator.metadata;

import dev.gangway.coordinator.lifecycle.JobSwitches;
import dev.gangway.coordinator.update.JobDefinitions;
import dev.gangway.coordinator.update.JobUpdates;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.job.DecodingRules;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.simulation.cluster.ConsensusGroup;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Builds a command that gives jobs the rules of release 0.4.0, from within the package that can encode one. */
public final class FormerRules {
    private FormerRules() {}

    /** Every job then awaits its upgrade, as after loading the metadata of that release. */
    public static byte[] encodeCommand(List<byte[]> committedCommands) {
        return encodeCommand(committedCommands, metadata -> List.of());
    }

    /** {@code otherChanges} gives what else that release would have stored. */
    public static byte[] encodeCommand(List<byte[]> committedCommands, Function<Metadata, List<Change>> otherChanges) {
        Metadata metadata = replayCommands(committedCommands);
        List<Change> changes = Stream.concat(
                        metadata.getJobs().stream()
                                .map(job -> new Change.PutDecoding(
                                        job.id(), job.spec().source().decoding().replaceRules(DecodingRules.FORMER))),
                        otherChanges.apply(metadata).stream())
                .toList();
        return MetadataCodec.encodeValue(new Command(1, metadata.getLastCommandId(), changes));
    }

    /** Commits the definition that an earlier release would have stored, and fences the job as an upgrade does. */
    public static void redefineJob(ConsensusGroup consensus, String jobName, UnaryOperator<JobDefinition> change) {
        consensus.injectCommand(commands -> {
            Metadata metadata = replayCommands(commands);
            Job job = Objects.requireNonNull(metadata.findJob(jobName));
            Transaction transaction = new Transaction(metadata);
            transaction.addChange(new Change.DefineJob(job.id(), change.apply(job.definition()), 0));
            JobSwitches.fenceJob(transaction, job, null, "upgrading");
            return MetadataCodec.encodeValue(new Command(1, metadata.getLastCommandId(), transaction.getChanges()));
        });
    }

    /** Commits an update to {@code file} whose switch has no end watermark, as release 0.5.0 stored it during a bootstrap. */
    public static void addUnboundedSwitch(ConsensusGroup consensus, JobSpec file) {
        consensus.injectCommand(commands -> {
            Metadata metadata = replayCommands(commands);
            Job job = Objects.requireNonNull(metadata.findJob(file.name()));
            Transaction transaction = new Transaction(metadata);
            transaction.addChange(new Change.UpdateFence(
                    job.id(), Long.MAX_VALUE, new Fence.Switch(job.definition(), null, 0, Watermarks.MIN)));
            applyUpdate(transaction, job.id(), file);

            return MetadataCodec.encodeValue(new Command(1, metadata.getLastCommandId(), transaction.getChanges()));
        });
    }

    /** Commits {@code change}, and an update to {@code file} whose switch is deferred to {@code watermark} regardless of the clock, as in release 0.6.0. */
    public static void addDeferredSwitch(
            ConsensusGroup consensus, UnaryOperator<JobDefinition> change, JobSpec file, long watermark, long timeMs) {
        consensus.injectCommand(commands -> {
            Metadata metadata = replayCommands(commands);
            Job job = Objects.requireNonNull(metadata.findJob(file.name()));
            Transaction transaction = new Transaction(metadata);
            Fence.Switch pending = new Fence.Switch(change.apply(job.definition()), null, timeMs, Watermarks.MIN);
            transaction.addChange(new Change.DefineJob(job.id(), pending.definition(), 0));
            transaction.addChange(new Change.UpdateFence(job.id(), watermark, pending));
            applyUpdate(transaction, job.id(), file);
            JobSwitches.deferSwitch(
                    transaction, transaction.getMetadata().getJob(job.id()), pending, watermark, timeMs);

            return MetadataCodec.encodeValue(new Command(1, metadata.getLastCommandId(), transaction.getChanges()));
        });
    }

    private static void applyUpdate(Transaction transaction, long jobId, JobSpec file) {
        Job job = transaction.getMetadata().getJob(jobId);
        JobSpec spec = JobUpdates.mergeUpdate(job.definition(), new AdminRequest.UpdateJob("update", file));
        transaction.addChange(new Change.DefineJob(jobId, JobDefinitions.redefineJob(transaction, job, spec), 0));
    }

    /** Commits what remains of a loss of input after which release 0.5.0 has continued the job. */
    public static void addFormerLoss(ConsensusGroup consensus, String jobName, long watermark) {
        consensus.injectCommand(commands -> {
            Metadata metadata = replayCommands(commands);
            long jobId = Objects.requireNonNull(metadata.findJob(jobName)).id();
            return MetadataCodec.encodeValue(new Command(
                    1, metadata.getLastCommandId(), List.of(new Change.RewindInput(jobId, Map.of(), watermark))));
        });
    }

    /** Commits the job as release 0.5.0 stored it: without corrections and their topic. */
    public static void removeCorrections(ConsensusGroup consensus, String jobName) {
        consensus.injectCommand(commands -> {
            Metadata metadata = replayCommands(commands);
            Job job = Objects.requireNonNull(metadata.findJob(jobName));
            Topic topic = Objects.requireNonNull(metadata.findCorrectionsTopic(job.id()));
            JobDefinition definition = job.definition().replaceSpec(job.spec().replaceCorrections(null));
            List<Change> changes = List.of(
                    new Change.DefineJob(job.id(), definition, 0),
                    new Change.DeleteTopic(topic.info().id()));
            return MetadataCodec.encodeValue(new Command(1, metadata.getLastCommandId(), changes));
        });
    }

    /** Makes a cluster that has not started yet one of version 7, as it is during an upgrade from release 0.6.0. */
    public static void beginAtFirstVersion(ConsensusGroup consensus) {
        consensus.injectCommand(commands -> MetadataCodec.encodeValue(
                new Command(1, 0, List.of(new Change.InitializeCluster(consensus.getIdentity())))));
    }

    public static DecodingRules readRules(List<byte[]> committedCommands, String jobName) {
        return Objects.requireNonNull(replayCommands(committedCommands).findJob(jobName))
                .spec()
                .source()
                .decoding()
                .rules();
    }

    public static Metadata replayCommands(List<byte[]> commands) {
        Metadata metadata = new Metadata();
        commands.forEach(command -> metadata.applyCommand(MetadataCodec.decodeValue(command, Command.class)));
        return metadata;
    }
}
