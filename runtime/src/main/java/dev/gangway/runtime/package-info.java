/** The event loop, network and disk interfaces that protocol logic uses, so that it also runs in the simulation. */
package dev.gangway.runtime;
