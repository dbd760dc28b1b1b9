package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.job.DecodingRules;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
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

    public static DecodingRules readRules(List<byte[]> committedCommands, String jobName) {
        return Objects.requireNonNull(replayCommands(committedCommands).findJob(jobName))
                .spec()
                .source()
                .decoding()
                .rules();
    }

    private static Metadata replayCommands(List<byte[]> commands) {
        Metadata metadata = new Metadata();
        commands.forEach(command -> metadata.applyCommand(MetadataCodec.decodeValue(command, Command.class)));
        return metadata;
    }
}
