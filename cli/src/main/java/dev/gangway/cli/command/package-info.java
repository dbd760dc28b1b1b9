/** Help text, output formatting and error reporting that the commands share. */
package dev.gangway.cli.command;
