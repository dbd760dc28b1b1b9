/** The requests and responses of the admin API, and its client. */
package dev.gangway.protocol.admin;
