/** The job model, and the parser and validation of job files. */
package dev.gangway.protocol.job;
