/** A Redis client that records lookups for the recount. It shares no code with the engine. */
package dev.gangway.verifier.lookup;
