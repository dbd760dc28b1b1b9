package dev.gangway.protocol.registry;

import java.io.IOException;

/** A schema registry has refused a request, and a retry fails until an operator changes the registry or its credentials. */
public final class RegistryRefusalException extends IOException {
    private static final long serialVersionUID = 1;

    public RegistryRefusalException(String message) {
        super(message);
    }
}
