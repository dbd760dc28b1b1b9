/** Consumer groups: membership, rebalancing and committed offsets. */
package dev.gangway.log.kafka.group;
