package dev.gangway.runtime.tls;

import dev.gangway.runtime.Role;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Set;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/** The certificate and key of a node or client, and the certificate authorities that it trusts. */
public final class TlsCredentials {
    private final KeyManager keyManager;
    private final X509ExtendedTrustManager trustManager;
    private final X509Certificate[] chain;
    private final X509Certificate[] authorities;

    private TlsCredentials(
            KeyManager keyManager,
            X509ExtendedTrustManager trustManager,
            X509Certificate[] chain,
            X509Certificate[] authorities) {
        this.keyManager = keyManager;
        this.trustManager = trustManager;
        this.chain = chain;
        this.authorities = authorities;
    }

    /**
     * Reads PEM files.
     *
     * @param caFile the certificate authorities, and any CRLs
     * @param certificateFile the certificate, followed by any intermediate certificates
     * @param keyFile its unencrypted private key
     * @throws IOException with a message that names the file and the cause
     */
    public static TlsCredentials loadCredentials(Path caFile, Path certificateFile, Path keyFile) throws IOException {
        for (Path file : new Path[] {caFile, certificateFile, keyFile}) {
            if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
                throw new IOException("TLS file " + file + " does not exist or is not readable");
            }
        }
        return PemLoader.loadCredentials(caFile, certificateFile, keyFile);
    }

    public KeyManager getKeyManager() {
        return keyManager;
    }

    /** Trusts every certificate of the certificate authorities. */
    public TrustManager getTrustManager() {
        return trustManager;
    }

    /** Trusts only those that grant {@link Role#NODE}. */
    public TrustManager getNodeTrustManager() {
        return new NodeTrustManager(trustManager);
    }

    /** The roles of this side's own certificate. */
    public Set<Role> getRoles() {
        return CertificateReader.readPermissions(chain[0].getSubjectX500Principal())
                .roles();
    }

    /** The earliest end of validity in this side's own certificate chain. */
    public long getCertificateExpiryMs() {
        return CertificateReader.findExpiryMs(chain);
    }

    /** The earliest end of validity among the trusted certificate authorities. */
    public long getAuthorityExpiryMs() {
        return CertificateReader.findExpiryMs(authorities);
    }

    /** For a port, which requires a certificate that {@code peerTrustManager} trusts. */
    public SslContext createListenerContext(TrustManager peerTrustManager) {
        try {
            return SslContextBuilder.forServer(keyManager)
                    .trustManager(peerTrustManager)
                    .clientAuth(ClientAuth.REQUIRE)
                    .build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** For a connection to a node. */
    public SSLContext createClientContext() {

        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(new KeyManager[] {keyManager}, new TrustManager[] {getNodeTrustManager()}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JVM does not support TLS", e);
        }
    }

    /** Netty offers its PEM parser to subclasses only. */
    private abstract static class PemLoader extends SslContext {
        static TlsCredentials loadCredentials(Path caFile, Path certificateFile, Path keyFile) throws IOException {
            X509Certificate[] authorities = readCertificates(caFile);
            X509Certificate[] chain = readCertificates(certificateFile);
            PrivateKey key = readKey(keyFile, chain[0].getPublicKey().getAlgorithm());
            if (!isKeyOf(chain[0], key)) {
                throw new IOException("the key in " + keyFile + " does not belong to certificate " + certificateFile);
            }
            try {
                KeyManager keyManager = buildKeyManagerFactory(chain, null, key, null, null, null)
                        .getKeyManagers()[0];
                RevocationChecker revocations = new RevocationChecker(caFile);
                TrustManagerFactory factory = revocations.hasRevocationLists()
                        ? revocations.createTrustManagerFactory(authorities)
                        : buildTrustManagerFactory(authorities, null, null);
                X509ExtendedTrustManager trustManager = (X509ExtendedTrustManager) factory.getTrustManagers()[0];
                trustManager.checkClientTrusted(chain, key.getAlgorithm());
                return new TlsCredentials(keyManager, trustManager, chain, authorities);
            } catch (GeneralSecurityException e) {
                throw new IOException(
                        "certificate " + certificateFile + " is not a valid client certificate under " + caFile + ": "
                                + e.getMessage(),
                        e);
            }
        }

        /** A mismatch would otherwise show only as failed handshakes on the peers. */
        private static boolean isKeyOf(X509Certificate certificate, PrivateKey key) {
            String algorithm =
                    switch (key.getAlgorithm()) {
                        case "RSA" -> "SHA256withRSA";
                        case "EC" -> "SHA256withECDSA";
                        default -> key.getAlgorithm();
                    };
            try {
                Signature signature = Signature.getInstance(algorithm);
                signature.initSign(key);
                byte[] signed = signature.sign();
                signature.initVerify(certificate.getPublicKey());
                return signature.verify(signed);
            } catch (GeneralSecurityException e) {
                return false;
            }
        }

        private static X509Certificate[] readCertificates(Path file) throws IOException {
            try {
                return toX509Certificates(file.toFile());
            } catch (CertificateException e) {
                throw new IOException("TLS file " + file + " contains no valid PEM certificate", e);
            }
        }

        /** Netty may return a Bouncy Castle key, which the JDK's TLS cannot sign with, so it is converted. */
        private static PrivateKey readKey(Path file, String algorithm) throws IOException {
            try {
                byte[] encoded = toPrivateKey(file.toFile(), null).getEncoded();
                return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encoded));
            } catch (GeneralSecurityException e) {
                throw new IOException(
                        "TLS file " + file + " contains no unencrypted PEM private key of type " + algorithm, e);
            }
        }
    }
}
