/** The replicated state of the cluster, the commands that change it, and their stored format. */
package dev.gangway.coordinator.metadata;
