package dev.gangway.runtime.tls;

import dev.gangway.runtime.PeerIdentity;
import dev.gangway.runtime.Permissions;
import dev.gangway.runtime.Role;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import javax.naming.NamingException;
import javax.naming.directory.Attribute;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;

/**
 * Reads permissions from the organizational units of a certificate's subject.
 *
 * <p>A unit is a role, which covers all topics and groups, or {@code produce:TOPIC}, {@code consume:TOPIC} or {@code
 * group:GROUP} with a pattern of {@link Permissions}. {@code admin} includes {@code produce} and {@code consume}; {@code
 * node} includes every role. Any other unit grants nothing.
 */
public final class CertificateReader {
    private CertificateReader() {}

    /** Requires a completed handshake in which the peer presented a certificate. */
    public static PeerIdentity readPeerIdentity(SSLSession session) {
        try {
            Certificate[] chain = session.getPeerCertificates();
            return new PeerIdentity(
                    readPermissions(((X509Certificate) chain[0]).getSubjectX500Principal()), findExpiryMs(chain));
        } catch (SSLPeerUnverifiedException e) {
            throw new IllegalStateException("the TLS session has no peer certificate, although one is required", e);
        }
    }

    public static Permissions readPermissions(X500Principal subject) {
        List<String> units = listOrganizationalUnits(subject);
        Set<Role> roles = EnumSet.noneOf(Role.class);
        for (Role role : Role.values()) {
            if (units.stream().anyMatch(role.name()::equalsIgnoreCase)) {
                roles.addAll(getIncludedRoles(role));
            }
        }
        List<String> producePatterns = listPatterns(units, "produce:", roles.contains(Role.PRODUCE));
        List<String> consumePatterns = listPatterns(units, "consume:", roles.contains(Role.CONSUME));
        List<String> groupPatterns = listPatterns(units, "group:", roles.contains(Role.CONSUME));
        if (!producePatterns.isEmpty()) {
            roles.add(Role.PRODUCE);
        }
        if (!consumePatterns.isEmpty()) {
            roles.add(Role.CONSUME);
        }
        return new Permissions(Collections.unmodifiableSet(roles), producePatterns, consumePatterns, groupPatterns);
    }

    /** The earliest end of validity in {@code chain}, which is not empty. */
    static long findExpiryMs(Certificate... chain) {
        return Arrays.stream(chain)
                .mapToLong(certificate -> ((X509Certificate) certificate)
                        .getNotAfter()
                        .toInstant()
                        .toEpochMilli())
                .min()
                .orElseThrow();
    }

    private static List<String> listPatterns(List<String> units, String prefix, boolean unrestricted) {
        return unrestricted
                ? List.of(Permissions.WILDCARD)
                : units.stream()
                        .filter(unit -> unit.length() > prefix.length()
                                && unit.regionMatches(true, 0, prefix, 0, prefix.length()))
                        .map(unit -> unit.substring(prefix.length()))
                        .toList();
    }

    private static Set<Role> getIncludedRoles(Role role) {
        return switch (role) {
            case PRODUCE, CONSUME, MONITOR -> EnumSet.of(role);
            case ADMIN -> EnumSet.of(Role.ADMIN, Role.PRODUCE, Role.CONSUME);
            case NODE -> EnumSet.allOf(Role.class);
        };
    }

    /** One RDN may have several attributes, as in {@code OU=produce+OU=consume}; Go's crypto/x509 writes units so. */
    private static List<String> listOrganizationalUnits(X500Principal subject) {
        try {
            List<String> units = new ArrayList<>();
            for (Rdn rdn : new LdapName(subject.getName()).getRdns()) {
                Attribute attribute = rdn.toAttributes().get("OU");
                if (attribute != null) {
                    Collections.list(attribute.getAll()).forEach(value -> units.add(value.toString()));
                }
            }
            return units;
        } catch (NamingException e) {
            throw new IllegalStateException("X500Principal returned a name that violates RFC 2253", e);
        }
    }
}
