/** The files of a log node: segments, the entry format, the tail cache and node metadata. */
package dev.gangway.log.storage;
