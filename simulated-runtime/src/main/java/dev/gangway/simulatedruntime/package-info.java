/** Implements the runtime interfaces on a deterministic, seeded simulator with faults. */
package dev.gangway.simulatedruntime;
