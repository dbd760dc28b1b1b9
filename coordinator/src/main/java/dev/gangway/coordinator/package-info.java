/** Assembles a coordinator, and the services that exist during one leader term. */
package dev.gangway.coordinator;
