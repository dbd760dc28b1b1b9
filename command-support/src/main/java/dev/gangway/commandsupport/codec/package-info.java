/** Converts between lines of JSON and record values in a topic's format. */
package dev.gangway.commandsupport.codec;
