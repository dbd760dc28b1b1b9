package dev.gangway.cli.node;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Replaces each <code>${NAME}</code> in a scalar after parsing, so that a variable cannot change the document's structure. */
final class VariableExpandingParser extends JsonParserDelegate {
    private static final Pattern REFERENCE = Pattern.compile("\\$\\{(\\w+)}");

    private final Map<String, String> variables;

    VariableExpandingParser(JsonParser parser, Map<String, String> variables) {
        super(parser);
        this.variables = variables;
    }

    @Override
    public @Nullable String getText() throws IOException {
        return expandVariables(super.getText());
    }

    @Override
    public @Nullable String getValueAsString() throws IOException {
        return expandVariables(super.getValueAsString());
    }

    private @Nullable String expandVariables(@Nullable String text) {
        return text == null
                ? null
                : REFERENCE
                        .matcher(text)
                        .replaceAll(reference -> Matcher.quoteReplacement(getVariable(reference.group(1))));
    }

    private String getVariable(String name) {
        String value = variables.get(name);
        if (value == null) {
            throw new IllegalArgumentException("environment variable " + name + " is not set");
        }
        return value;
    }
}
