/** Implements the disk interface on a file system. */
package dev.gangway.runtime.file;
