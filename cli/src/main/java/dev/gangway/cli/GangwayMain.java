package dev.gangway.cli;

import dev.gangway.cli.bridge.BridgeCommand;
import dev.gangway.cli.chaos.ChaosCommand;
import dev.gangway.cli.cluster.ClusterCommand;
import dev.gangway.cli.cluster.NodeCommand;
import dev.gangway.cli.command.ErrorReporter;
import dev.gangway.cli.command.Help;
import dev.gangway.cli.command.NativeLibraries;
import dev.gangway.cli.command.StandardOutput;
import dev.gangway.cli.demo.DemoCommand;
import dev.gangway.cli.job.JobCommand;
import dev.gangway.cli.tls.TlsCommand;
import dev.gangway.cli.topic.TopicCommand;
import dev.gangway.protocol.job.ByteSize;
import dev.gangway.protocol.job.Durations;
import dev.gangway.runtime.Address;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The entry point of every command except {@code load} and {@code verify}, which the verifier implements. */
@Command(
        name = "gangway",
        version = "gangway 0.7.0",
        description = "Exactly-once deduplication and sliding-window counts over a Kafka-compatible log.",
        footer = {
            "  load     Produce a seeded load.",
            "  verify   Recount the input and compare every output row.",
            "%nExit codes: 0 success, 1 failure, 2 bad usage or job file, 3 refused for slots.",
            Help.EXAMPLE + "demo"
        })
public final class GangwayMain {
    private static final int HELP_WIDTH = 100;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    @Option(names = "--version", versionHelp = true, description = "Show the version.")
    boolean versionRequested;

    private GangwayMain() {}

    public static void main(String[] arguments) {
        NativeLibraries.selectDirectory();
        StandardOutput stdout = new StandardOutput();
        System.exit(
                stdout.finishCommand(createCommandLine(arguments).setOut(stdout).execute(arguments)));
    }

    /** Registers only the command that {@code arguments} name, since reflecting on all of them is slow. */
    public static CommandLine createCommandLine(String... arguments) {
        Map<String, Class<?>> groups = new LinkedHashMap<>();

        groups.put("demo", DemoCommand.class);
        groups.put("cluster", ClusterCommand.class);
        groups.put("topic", TopicCommand.class);
        groups.put("job", JobCommand.class);
        groups.put("bridge", BridgeCommand.class);
        groups.put("node", NodeCommand.class);
        groups.put("tls", TlsCommand.class);
        groups.put("chaos", ChaosCommand.class);
        if (arguments.length > 0 && groups.containsKey(arguments[0])) {
            groups.keySet().removeIf(name -> !name.equals(arguments[0]));
        }
        CommandLine commandLine = new CommandLine(new GangwayMain());
        groups.forEach((name, group) -> commandLine.addSubcommand(createGroup(name, group, arguments)));
        ErrorReporter errorReporter = new ErrorReporter();
        return commandLine
                .registerConverter(Address.class, createConverter(text -> Address.parseAddress(text.strip())))
                .registerConverter(Duration.class, createConverter(GangwayMain::parseDuration))
                .registerConverter(ByteSize.class, createConverter(ByteSize::parseSize))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setUsageHelpWidth(HELP_WIDTH)
                .setUsageHelpLongOptionsMaxWidth(HELP_WIDTH / 3)
                .setParameterExceptionHandler(errorReporter)
                .setExecutionExceptionHandler(errorReporter);
    }

    private static CommandLine createGroup(String name, Class<?> group, String... arguments) {
        if (arguments.length > 1 && arguments[0].equals(name)) {
            for (Method method : CommandLine.getCommandMethods(group, null)) {
                if (method.getAnnotation(Command.class).name().equals(arguments[1])) {
                    return new CommandLine(
                                    CommandSpec.wrapWithoutInspection(group).name(name))
                            .addSubcommand(new CommandLine(method));
                }
            }
        }
        return new CommandLine(group);
    }

    private static Duration parseDuration(String text) {
        return Duration.ofMillis(Durations.parseMillis(text)
                .orElseThrow(() -> new IllegalArgumentException(
                        "duration=" + text + " must have a form such as 250ms, 10s, 5m or 24h")));
    }

    private static <T> ITypeConverter<T> createConverter(Function<String, T> parser) {
        return text -> {
            try {
                return parser.apply(text);
            } catch (IllegalArgumentException error) {
                throw new TypeConversionException(error.getMessage());
            }
        };
    }
}
