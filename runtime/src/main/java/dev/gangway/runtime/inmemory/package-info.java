/** Connects the components of one event loop without a socket. */
package dev.gangway.runtime.inmemory;
