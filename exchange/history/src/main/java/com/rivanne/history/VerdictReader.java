package com.rivanne.history;

import com.rivanne.codec.ByteReader;

/**
 * Iterates over the verdicts that a {@link VerdictWriter} put into a log entry. Without any, every
 * request is unresolved. Owned by the shard's event loop.
 *
 * <p>Each replica looks up only these IDs itself, and suspends the shard if that needs a file:
 *
 * <ul>
 *   <li>A reference to a request that was refused, or that precedes the replica's snapshot or a
 *       close of the day.
 *   <li>An unresolved ID, as of an order that its cancel has overtaken. It was used within 16,384
 *       requests, so its block is normally in memory. A request whose key is further back waits on
 *       the leader instead.
 *   <li>The requests of an entry that was in flight while a day was closed or archived. The leader
 *       admits no more requests until those are applied.
 *   <li>Entries of cluster version 1, which have no verdicts.
 * </ul>
 *
 * <p>A leader that starts with unapplied entries, as after a move to another event loop, first
 * commits an empty entry.
 */
final class VerdictReader {
  private static final int NO_MORE = Integer.MAX_VALUE;

  private final ByteReader exceptions = new ByteReader();
  private final Verdict verdict = new Verdict();
  private boolean active;
  // The default verdicts before the next exception.
  private int defaultCount;

  boolean isActive() {
    return active;
  }

  Verdict getVerdict() {
    return verdict;
  }

  /** Moves to the first request's verdict, unless a day has been closed or archived since. */
  void start(ByteReader encoded, DayEnds dayEnds) {
    int openDay = encoded.readVarInt();
    int archivedDay = encoded.readVarInt();
    active = openDay == dayEnds.getOpenDay() && archivedDay == dayEnds.getArchivedEnd().day();
    exceptions.wrap(encoded.getArray(), encoded.getPosition(), encoded.getRemaining());
    readDefaultCount();
    readNextVerdict();
  }

  void readNextVerdict() {
    if (!active) {
      return;
    }
    if (defaultCount == 0) {
      verdict.readFrom(exceptions);
      readDefaultCount();
      return;
    }
    defaultCount--;
    verdict.setDefault();
  }

  void stop() {
    active = false;
    verdict.setUnresolved();
  }

  private void readDefaultCount() {
    defaultCount = exceptions.hasRemaining() ? exceptions.readVarInt() : NO_MORE;
  }
}
