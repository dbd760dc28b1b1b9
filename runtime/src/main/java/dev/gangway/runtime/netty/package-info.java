/** Implements the event loop and network interfaces on Netty. */
package dev.gangway.runtime.netty;
