package dev.gangway.cli.node;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import org.yaml.snakeyaml.error.MarkedYAMLException;

/** Reads and writes a {@link NodeConfig} as YAML. In a value, <code>${NAME}</code> is an environment variable. */
public final class NodeConfigFile {
    private static final ObjectMapper MAPPER = YAMLMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
            .addModule(new SimpleModule()
                    .addSerializer(Address.class, ToStringSerializer.instance)
                    .addDeserializer(Address.class, new AddressDeserializer()))
            .build();

    private NodeConfigFile() {}

    public static NodeConfig readConfig(Path file) throws IOException {
        return readConfig(file, System.getenv());
    }

    static NodeConfig readConfig(Path file, Map<String, String> variables) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw CommandException.createUsageError(file + ": no such file");
        }
        try (JsonParser parser = new VariableExpandingParser(MAPPER.createParser(file.toFile()), variables)) {
            NodeConfig config = MAPPER.readValue(parser, NodeConfig.class);
            if (config == null) {
                throw new IllegalArgumentException("the file is empty");
            }
            config.validateFields();
            return config;
        } catch (JsonProcessingException error) {
            throw CommandException.createUsageError(file + ": " + describeError(error));
        } catch (IllegalArgumentException error) {
            throw CommandException.createUsageError(file + ": " + error.getMessage());
        }
    }

    public static void writeConfig(Path file, NodeConfig config) throws IOException {
        MAPPER.writeValue(file.toFile(), config);
    }

    private static String describeError(JsonProcessingException error) {
        if (error instanceof UnrecognizedPropertyException unknown) {
            return "unknown field " + unknown.getPropertyName();
        }
        for (Throwable cause = error; cause != null; cause = cause.getCause()) {
            if (cause instanceof MarkedYAMLException syntax) {
                return "line " + (syntax.getProblemMark().getLine() + 1) + ": invalid YAML: " + syntax.getProblem();
            }
        }
        if (error instanceof MismatchedInputException mismatch
                && mismatch.getPath().isEmpty()) {
            return "the file has no fields; expected `field: value` on each line, with an ASCII space after the colon";
        }
        String line =
                error.getLocation() == null ? "" : "line " + error.getLocation().getLineNr() + ": ";
        if (!(error instanceof JsonMappingException mapping)
                || mapping.getPath().isEmpty()) {
            return line + error.getOriginalMessage();
        }
        String field = mapping.getPath().stream()
                .map(JsonMappingException.Reference::getFieldName)
                .collect(Collectors.joining("."));
        if (error instanceof InvalidFormatException invalid) {
            String expected = invalid.getTargetType().isEnum() ? "; expected coordinator, log or worker" : "";
            return line + field + "=" + invalid.getValue() + " is invalid" + expected;
        }
        Throwable cause = error.getCause();
        return line + field + ": " + (cause == null ? "the value has the wrong type" : cause.getMessage());
    }

    private static final class AddressDeserializer extends JsonDeserializer<Address> {
        @Override
        public Address deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            return Address.parseAddress(parser.getText());
        }
    }
}
