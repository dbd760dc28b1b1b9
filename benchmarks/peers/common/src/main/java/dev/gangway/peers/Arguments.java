package dev.gangway.peers;

import java.util.HashMap;
import java.util.Map;

/** Command-line arguments of the form {@code --name value}. */
public final class Arguments {
    private final Map<String, String> values = new HashMap<>();

    public Arguments(String[] arguments) {
        if (arguments.length % 2 != 0) {
            throw new IllegalArgumentException("expected --name value pairs, got: " + String.join(" ", arguments));
        }
        for (int index = 0; index < arguments.length; index += 2) {
            values.put(arguments[index], arguments[index + 1]);
        }
    }

    public String getString(String name) {
        String value = values.get(name);
        if (value == null) {
            throw new IllegalArgumentException("missing required argument " + name);
        }
        return value;
    }

    public int getInt(String name, int defaultValue) {
        return values.containsKey(name) ? Integer.parseInt(values.get(name)) : defaultValue;
    }
}
