/** The {@code chaos} command: plans faults, injects them into a local cluster and waits for recovery. */
package dev.gangway.cli.chaos;
