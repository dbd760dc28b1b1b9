/** The entry point of {@code bin/gangway}, and the training run for its class data archive. */
package dev.gangway.cli;
