/** The node's budgets for data that it reads, queues or sends. */
package dev.gangway.log.memory;
