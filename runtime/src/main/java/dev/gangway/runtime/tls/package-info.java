/** Loads TLS credentials, and validates peers' certificates and their revocation. */
package dev.gangway.runtime.tls;
