package dev.gangway.cli.command;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.gangway.protocol.admin.AdminJson;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option, and the printing of a command's result in the chosen form. */
public final class Output {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(names = "--json", description = "Print the result as JSON.")
    private boolean json;

    /** Prints {@code result} as one line of JSON, or else {@code text}. */
    public void printResult(Object result, Supplier<?> text) {
        try {
            spec.commandLine()
                    .getOut()
                    .println(json ? AdminJson.createMapper().writeValueAsString(result) : text.get());
        } catch (JsonProcessingException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** Prints to stderr, so that stdout holds only the result. */
    public void printProgress(String message) {
        spec.commandLine().getErr().println(message);
    }
}
