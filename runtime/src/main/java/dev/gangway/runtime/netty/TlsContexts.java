package dev.gangway.runtime.netty;

import dev.gangway.runtime.tls.TlsCredentials;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;

/**
 * The three uses of a node's certificate.
 *
 * @param nodeListener accepts nodes only
 * @param clientListener accepts every certificate of the certificate authority
 * @param outgoing expects a node whose certificate names the host
 */
record TlsContexts(SslContext nodeListener, SslContext clientListener, SslContext outgoing) {
    static TlsContexts create(TlsCredentials credentials) {
        try {
            return new TlsContexts(
                    createListenerContext(credentials, credentials.getNodeTrustManager()),
                    createListenerContext(credentials, credentials.getTrustManager()),
                    SslContextBuilder.forClient()
                            .keyManager(credentials.getKeyManager())
                            .trustManager(credentials.getNodeTrustManager())
                            .endpointIdentificationAlgorithm("HTTPS")
                            .build());
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static SslContext createListenerContext(TlsCredentials credentials, TrustManager trustManager)
            throws SSLException {
        return SslContextBuilder.forServer(credentials.getKeyManager())
                .trustManager(trustManager)
                .clientAuth(ClientAuth.REQUIRE)
                .build();
    }
}
