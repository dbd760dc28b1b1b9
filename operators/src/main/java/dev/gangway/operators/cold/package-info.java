/**
 * State that exceeds memory. It is a cache of the changelog, in {@link dev.gangway.operators.cold.ColdStore extra partitions} of
 * the changelog's topic: runs of old ids, and snapshots of window totals. See docs/long-state.md.
 */
@NullMarked
package dev.gangway.operators.cold;

import org.jspecify.annotations.NullMarked;
