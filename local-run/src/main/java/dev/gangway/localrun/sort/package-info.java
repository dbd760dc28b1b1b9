/** An external sort by key group and time, which replaces the shuffle in {@code job run}. */
package dev.gangway.localrun.sort;
