/** The node's budgets for its indexes and producer state, and for data that it reads, queues or sends. */
package dev.gangway.log.memory;
