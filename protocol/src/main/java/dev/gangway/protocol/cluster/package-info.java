/** The records that coordinators, workers and log nodes exchange about topology, deployments and progress. */
package dev.gangway.protocol.cluster;
