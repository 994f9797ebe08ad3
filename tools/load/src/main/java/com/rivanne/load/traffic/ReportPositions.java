package com.rivanne.load.traffic;

/** How far the report streams of one event loop's connections have come. */
@FunctionalInterface
public interface ReportPositions {
  /** Returns whether every connection has had its reports of {@code shard} through the sequence. */
  boolean hasReceivedThrough(int shard, long reportSequence);
}
