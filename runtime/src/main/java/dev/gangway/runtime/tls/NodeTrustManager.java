package dev.gangway.runtime.tls;

import dev.gangway.runtime.Role;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/** Fails the handshake unless the delegate trusts the peer and its certificate grants {@link Role#NODE}. */
final class NodeTrustManager extends X509ExtendedTrustManager {
    private final X509ExtendedTrustManager delegate;

    NodeTrustManager(X509ExtendedTrustManager delegate) {
        this.delegate = delegate;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        delegate.checkClientTrusted(requireNode(chain), authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        delegate.checkClientTrusted(requireNode(chain), authType, socket);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        delegate.checkClientTrusted(requireNode(chain), authType, engine);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        delegate.checkServerTrusted(requireNode(chain), authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        delegate.checkServerTrusted(requireNode(chain), authType, socket);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        delegate.checkServerTrusted(requireNode(chain), authType, engine);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return delegate.getAcceptedIssuers();
    }

    private static X509Certificate[] requireNode(X509Certificate[] chain) throws CertificateException {
        if (chain.length == 0
                || !CertificateReader.readPermissions(chain[0].getSubjectX500Principal())
                        .hasRole(Role.NODE)) {
            throw new CertificateException("the subject of the peer's certificate lacks OU=node");
        }
        return chain;
    }
}
