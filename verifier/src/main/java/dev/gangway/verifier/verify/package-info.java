/** The {@code verify} command: drives the recount until the output is complete, and reports the verdict. */
package dev.gangway.verifier.verify;
