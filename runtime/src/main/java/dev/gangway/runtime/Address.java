package dev.gangway.runtime;

/** A TCP endpoint. An IPv6 literal has brackets only in the text form, {@code [::1]:9092}. */
public record Address(String host, int port) {
    public Address {
        // A decoded message may lack the host; its receiver reports that.
        if (host != null && host.startsWith("[") && host.endsWith("]")) {
            host = host.substring(1, host.length() - 1);
        }
    }

    /** Parses {@code HOST:PORT}. */
    public static Address parseAddress(String text) {
        int separatorIndex = text.lastIndexOf(':');
        String portText = text.substring(separatorIndex + 1);
        if (separatorIndex <= 0 || !portText.matches("[0-9]{1,5}") || Integer.parseInt(portText) > 65535) {
            throw new IllegalArgumentException("address=" + text + " must have the form HOST:PORT");
        }
        return new Address(text.substring(0, separatorIndex), Integer.parseInt(portText));
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
