/** Computes an input partition's watermark from its batches, clock entries and fault reports. */
package dev.gangway.operators.watermark;
