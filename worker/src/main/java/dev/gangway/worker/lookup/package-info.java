/**
 * Answers lookups from the state of window stages. See docs/architecture.md.
 *
 * <ol>
 *   <li>A client's {@link dev.gangway.worker.lookup.LookupSession} passes its keys to the worker's {@link dev.gangway.worker.lookup.LookupRouter}.
 *   <li>The router sends them in batches to the data loops that own their key groups.
 *   <li>Each loop's {@link dev.gangway.worker.lookup.LookupResponder} reads the counts between two quanta.
 *   <li>The session delivers the answers in request order, and never one that is older than an earlier one of its key.
 * </ol>
 */
package dev.gangway.worker.lookup;
