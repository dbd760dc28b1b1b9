/** The entry point of {@code load} and {@code verify}. The verifier shares no code with the engine. */
package dev.gangway.verifier;
