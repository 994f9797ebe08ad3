package com.rivanne.matching;

import com.rivanne.codec.ByteReader;
import com.rivanne.history.ShardHistory;
import com.rivanne.matching.book.BookPreloader;

/**
 * Applies the entries of requests, one window of records at a time, and resumes a suspended one.
 * Owned by the shard's event loop.
 */
final class BatchApplier {
  private final ShardComponents shard;
  private final ShardHistory history;
  private final BookPreloader bookPreloader;
  private final RequestAdmission currentAdmission;
  private final LegacyRequestAdmission legacyAdmission;
  // The offset of the request at which the current entry is suspended, or 0.
  private int resumeOffset;

  BatchApplier(ShardComponents shard, RequestAdmission admission, BookPreloader bookPreloader) {
    this.shard = shard;
    this.bookPreloader = bookPreloader;
    history = shard.history;
    currentAdmission = admission;
    legacyAdmission = new LegacyRequestAdmission(shard);
  }

  void requireNoSuspendedEntry() {
    if (resumeOffset != 0) {
      throw new IllegalStateException("an entry is suspended at offset " + resumeOffset);
    }
  }

  /**
   * Applies the body of an entry of requests, or returns false if that entry must be suspended.
   *
   * @param verdicts empty unless the entry has verdicts
   */
  boolean applyBatch(
      ByteReader entry, ByteReader verdicts, RecordWindow window, ResultListener results) {
    Admission admission =
        shard.getRules().hasLegacyAdmission() ? legacyAdmission : currentAdmission;
    admission.startBatch(entry.readByte());
    long fillEpoch = entry.readVarLong();
    // The causal cut: an order sent in response to a fill must not settle before that fill. If the
    // window stops the seal short, the window is full and the order is refused.
    if (fillEpoch > shard.epochs.getOpenEpoch() && !shard.days.sealEpochs(fillEpoch - 1, 0)) {
      return false;
    }
    if (resumeOffset != 0) {
      entry.skipBytes(resumeOffset - entry.getPosition());
    } else if (verdicts.hasRemaining()) {
      history.startVerdicts(verdicts);
    }
    while (window.readRecords(entry)) {
      shard.streams.preloadStreams(window);
      history.preloadRequests(window.getRequests(), window.getCount());
      bookPreloader.preloadRequests(window.getRequests(), window.getCount());
      for (int position = 0; position < window.getCount(); position++) {
        if (!admission.applyRequest(window.getRecord(position), results)) {
          resumeOffset = window.getOffset(position);
          return false;
        }
        history.finishRequest(window.getRequests()[position]);
      }
    }
    history.finishEntry();
    resumeOffset = 0;
    return true;
  }
}
