package com.rivanne.settlement;

import java.util.ArrayList;
import java.util.List;

/** The chunks that one leader has committed for an epoch that is not closed yet. */
final class StagedEpoch {
  private final long term;
  private final long epoch;
  private final List<byte[]> chunks = new ArrayList<>();
  // Covers a prefix of the chunks.
  private RowCheck check = new RowCheck();

  StagedEpoch(long term, long epoch) {
    this.term = term;
    this.epoch = epoch;
  }

  long getTerm() {
    return term;
  }

  long getEpoch() {
    return epoch;
  }

  List<byte[]> getChunks() {
    return List.copyOf(chunks);
  }

  void addChunk(byte[] chunk) {
    chunks.add(chunk);
  }

  /** Adopts {@code candidate} if it covers exactly the staged chunks. */
  void offerCheck(RowCheck candidate) {
    if (candidate.hasChunks(chunks)) {
      check = candidate;
    }
  }

  /** Returns the check, extended to all staged chunks. */
  RowCheck checkChunks() {
    chunks.subList(check.getChunkCount(), chunks.size()).forEach(check::addChunk);
    check.hashRows();
    return check;
  }
}
