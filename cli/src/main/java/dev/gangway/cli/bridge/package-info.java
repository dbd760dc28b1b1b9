/** The {@code bridge} commands and their options. */
package dev.gangway.cli.bridge;
