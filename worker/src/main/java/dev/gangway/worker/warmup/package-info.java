/** Runs sample jobs on synthetic input, so that the JIT compiler has compiled the data path before the first event. */
package dev.gangway.worker.warmup;
