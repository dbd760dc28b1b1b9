package dev.gangway.runtime;

import org.jspecify.annotations.Nullable;

/**
 * What the TLS handshake has established about the other side of a connection.
 *
 * @param certificateExpiryMs the earliest end of validity in its certificate chain; null without TLS
 */
public record PeerIdentity(
        Permissions permissions, @Nullable Long certificateExpiryMs) {
    public static final PeerIdentity WITHOUT_TLS = new PeerIdentity(Permissions.ALL, null);
}
