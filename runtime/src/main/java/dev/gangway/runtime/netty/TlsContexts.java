package dev.gangway.runtime.netty;

import dev.gangway.runtime.tls.TlsCredentials;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import javax.net.ssl.SSLException;

/**
 * The three uses of a node's certificate.
 *
 * @param nodeListener accepts nodes only
 * @param clientListener accepts every certificate of the certificate authority
 * @param outgoing expects a node whose certificate names the host
 */
record TlsContexts(SslContext nodeListener, SslContext clientListener, SslContext outgoing) {
    static TlsContexts createContexts(TlsCredentials credentials) {
        try {
            return new TlsContexts(
                    credentials.createListenerContext(credentials.getNodeTrustManager()),
                    credentials.createListenerContext(credentials.getTrustManager()),
                    SslContextBuilder.forClient()
                            .keyManager(credentials.getKeyManager())
                            .trustManager(credentials.getNodeTrustManager())
                            .endpointIdentificationAlgorithm("HTTPS")
                            .build());
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }
}
