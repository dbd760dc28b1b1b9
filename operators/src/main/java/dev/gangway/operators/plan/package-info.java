/** Compiles a job to stages, edges and shuffle rounds, and executes such a plan in one thread. */
package dev.gangway.operators.plan;
