/**
 * Runs sample requests on a scratch cluster, so that the JIT compiler has compiled the data path before the first
 * producer.
 */
package dev.gangway.log.warmup;
