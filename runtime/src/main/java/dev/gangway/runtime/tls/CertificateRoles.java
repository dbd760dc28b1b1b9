package dev.gangway.runtime.tls;

import dev.gangway.runtime.Role;
import java.security.cert.X509Certificate;
import java.util.EnumSet;
import java.util.Set;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * Reads roles from the organizational units of a certificate's subject, as in {@code OU=produce,OU=consume,CN=app}.
 * {@code admin} includes {@code produce} and {@code consume}; {@code node} includes every role.
 */
public final class CertificateRoles {
    private CertificateRoles() {}

    /** Empty if the peer presented no certificate. */
    public static Set<Role> getPeerRoles(SSLSession session) {
        try {
            return getRoles((X509Certificate) session.getPeerCertificates()[0]);
        } catch (SSLPeerUnverifiedException e) {
            return EnumSet.noneOf(Role.class);
        }
    }

    public static Set<Role> getRoles(X509Certificate certificate) {
        Set<Role> roles = EnumSet.noneOf(Role.class);
        for (Rdn attribute : parseSubject(certificate).getRdns()) {
            for (Role role : Role.values()) {
                if (attribute.getType().equalsIgnoreCase("OU")
                        && role.name().equalsIgnoreCase(attribute.getValue().toString())) {
                    roles.addAll(getIncludedRoles(role));
                }
            }
        }
        return roles;
    }

    private static Set<Role> getIncludedRoles(Role role) {
        return switch (role) {
            case PRODUCE, CONSUME -> EnumSet.of(role);
            case ADMIN -> EnumSet.of(Role.ADMIN, Role.PRODUCE, Role.CONSUME);
            case NODE -> EnumSet.allOf(Role.class);
        };
    }

    private static LdapName parseSubject(X509Certificate certificate) {
        try {
            return new LdapName(certificate.getSubjectX500Principal().getName());
        } catch (InvalidNameException e) {
            throw new IllegalStateException("X500Principal returned a name that violates RFC 2253", e);
        }
    }
}
