package dev.gangway.verifier.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CRL;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.jspecify.annotations.Nullable;

/** Applies the CRLs in a PEM trust store, which Kafka ignores. A CRL is optional, and also counts after its expiry. */
public final class CrlSslEngineFactory extends DefaultSslEngineFactory {
    private static final Pattern CRL_PATTERN = Pattern.compile("-----BEGIN X509 CRL-----([^-]*)");

    private final List<CRL> revocationLists = new ArrayList<>();
    private @Nullable SSLContext crlContext;

    @Override
    public void configure(Map<String, ?> configs) {
        try {
            CertificateFactory parser = CertificateFactory.getInstance("X.509");
            Matcher blocks = CRL_PATTERN.matcher(readPemTrustStore(configs));
            while (blocks.find()) {
                // The JDK's PEM parser needs line breaks, which a continued line of a properties file lacks.
                byte[] encoded = Base64.getMimeDecoder().decode(blocks.group(1));
                revocationLists.add(parser.generateCRL(new ByteArrayInputStream(encoded)));
            }
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new InvalidConfigurationException("cannot read the PEM trust store or its CRLs: " + e, e);
        }
        super.configure(configs);
        crlContext = revocationLists.isEmpty() ? null : createCrlContext(configs);
    }

    SSLContext getClientContext() {
        return crlContext == null ? sslContext() : crlContext;
    }

    /** Returns an empty string if the trust store has another type. */
    private static String readPemTrustStore(Map<String, ?> configs) throws IOException {
        if (configs.get(SslConfigs.SSL_TRUSTSTORE_CERTIFICATES_CONFIG) instanceof Password certificates) {
            return certificates.value();
        }
        return PEM_TYPE.equals(configs.get(SslConfigs.SSL_TRUSTSTORE_TYPE_CONFIG))
                        && configs.get(SslConfigs.SSL_TRUSTSTORE_LOCATION_CONFIG) instanceof String location
                ? Files.readString(Path.of(location), ISO_8859_1)
                : "";
    }

    @Override
    public SSLEngine createClientSslEngine(String host, int port, String endpointIdentification) {
        SSLEngine defaultEngine = super.createClientSslEngine(host, port, endpointIdentification);
        if (crlContext == null) {
            return defaultEngine;
        }
        SSLEngine engine = crlContext.createSSLEngine(host, port);
        engine.setUseClientMode(true);
        engine.setSSLParameters(defaultEngine.getSSLParameters());
        return engine;
    }

    private SSLContext createCrlContext(Map<String, ?> configs) {
        Object password = configs.get(SslConfigs.SSL_KEY_PASSWORD_CONFIG);
        if (password == null) {
            password = configs.get(SslConfigs.SSL_KEYSTORE_PASSWORD_CONFIG);
        }
        try {
            var keys = KeyManagerFactory.getInstance((String) configs.get(SslConfigs.SSL_KEYMANAGER_ALGORITHM_CONFIG));
            keys.init(
                    keystore(), password instanceof Password text ? text.value().toCharArray() : null);
            SSLContext context = SSLContext.getInstance(
                    sslContext().getProtocol(), sslContext().getProvider());
            context.init(keys.getKeyManagers(), createTrustManagers(truststore()), null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new InvalidConfigurationException("cannot apply the trust store's CRLs: " + e, e);
        }
    }

    private TrustManager[] createTrustManagers(KeyStore authorities) throws GeneralSecurityException {
        for (String alias : Collections.list(authorities.aliases())) {
            if (isRevoked(authorities.getCertificate(alias))) {
                authorities.deleteEntry(alias);
            }
        }
        var parameters = new PKIXBuilderParameters(authorities, null);
        parameters.addCertPathChecker(new CrlChecker());
        parameters.setRevocationEnabled(Boolean.getBoolean("com.sun.net.ssl.checkRevocation"));
        var factory = TrustManagerFactory.getInstance("PKIX");
        factory.init(new CertPathTrustManagerParameters(parameters));
        return factory.getTrustManagers();
    }

    private final class CrlChecker extends PKIXCertPathChecker {
        @Override
        public void init(boolean forward) {}

        @Override
        public Set<String> getSupportedExtensions() {
            return Set.of();
        }

        @Override
        public boolean isForwardCheckingSupported() {
            return true;
        }

        @Override
        public void check(Certificate certificate, Collection<String> extensions) throws CertPathValidatorException {
            if (certificate instanceof X509Certificate x509 && isRevoked(x509)) {
                throw new CertPathValidatorException(
                        "the certificate of " + x509.getSubjectX500Principal() + " is revoked");
            }
        }
    }

    private boolean isRevoked(Certificate certificate) {
        return revocationLists.stream().anyMatch(list -> list.isRevoked(certificate));
    }
}
