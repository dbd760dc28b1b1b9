/** Decides which topics and jobs have disk space on a log node, and limits the appends of jobs. */
package dev.gangway.log.space;
