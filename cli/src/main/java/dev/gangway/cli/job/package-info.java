/** The {@code job} commands, and the text form of a job's status. */
package dev.gangway.cli.job;
