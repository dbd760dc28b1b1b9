/** Reads input partitions, classifies their records by the watermark, and keeps their replay points. */
package dev.gangway.operators.source;
