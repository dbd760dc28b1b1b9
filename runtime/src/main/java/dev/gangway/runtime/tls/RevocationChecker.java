package dev.gangway.runtime.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CRL;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;

/**
 * Rejects the certificates that a CRL in the CA file lists. Unlike the JDK's checker, it needs no current CRL of each
 * authority, so a missing or expired one stops no cluster. A CRL is trusted like the rest of the file.
 */
final class RevocationChecker extends PKIXCertPathChecker {
    private static final String PEM_HEADER = "-----BEGIN X509 CRL-----";

    private final List<CRL> revocationLists = new ArrayList<>();

    RevocationChecker(Path caFile) throws IOException {
        byte[] bytes = Files.readAllBytes(caFile);
        String text = new String(bytes, ISO_8859_1);
        try {
            for (int offset = text.indexOf(PEM_HEADER); offset >= 0; offset = text.indexOf(PEM_HEADER, offset + 1)) {
                revocationLists.add(CertificateFactory.getInstance("X.509")
                        .generateCRL(new ByteArrayInputStream(bytes, offset, bytes.length - offset)));
            }
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException("TLS file " + caFile + " contains an invalid PEM CRL: " + e.getMessage(), e);
        }
    }

    boolean hasRevocationLists() {
        return !revocationLists.isEmpty();
    }

    TrustManagerFactory createTrustManagerFactory(X509Certificate[] authorities) throws GeneralSecurityException {
        Set<TrustAnchor> anchors = Arrays.stream(authorities)
                .filter(authority -> !isRevoked(authority))
                .map(authority -> new TrustAnchor(authority, null))
                .collect(Collectors.toSet());
        PKIXBuilderParameters parameters = new PKIXBuilderParameters(anchors, null);
        // The JDK's default trust manager follows this property too.
        parameters.setRevocationEnabled(Boolean.getBoolean("com.sun.net.ssl.checkRevocation"));
        parameters.addCertPathChecker(this);
        TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
        factory.init(new CertPathTrustManagerParameters(parameters));
        return factory;
    }

    private boolean isRevoked(Certificate certificate) {
        return revocationLists.stream().anyMatch(list -> list.isRevoked(certificate));
    }

    @Override
    public void check(Certificate certificate, Collection<String> unresolvedExtensions)
            throws CertPathValidatorException {
        if (isRevoked(certificate)) {
            throw new CertPathValidatorException(
                    "the certificate of " + ((X509Certificate) certificate).getSubjectX500Principal() + " is revoked");
        }
    }

    @Override
    public void init(boolean forward) {}

    @Override
    public boolean isForwardCheckingSupported() {
        return true;
    }

    @Override
    public Set<String> getSupportedExtensions() {
        return Set.of();
    }
}
