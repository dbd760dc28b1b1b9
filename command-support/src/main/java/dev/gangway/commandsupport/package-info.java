/** The exception that ends a command with an exit code, and the opening of a user's text files. */
package dev.gangway.commandsupport;
