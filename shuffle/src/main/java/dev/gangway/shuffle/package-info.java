/** Pushes keyed records between members, with credits and barriers, directly or through relays. */
package dev.gangway.shuffle;
