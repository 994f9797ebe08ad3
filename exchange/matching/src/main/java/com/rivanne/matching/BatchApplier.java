package com.rivanne.matching;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.history.RequestIndex;
import com.rivanne.matching.book.BookPreloader;
import com.rivanne.matching.credit.ShardCredit;
import org.jspecify.annotations.Nullable;

/**
 * Applies the entries of requests, one window of records at a time, and resumes a suspended one.
 * Owned by the shard's event loop.
 */
final class BatchApplier {
  private static final int NOT_SUSPENDED = -1;

  private final ShardComponents shard;
  private final RequestIndex requests;
  private final BookPreloader bookPreloader;
  private final ShardCredit credit;
  private final RequestAdmission currentAdmission;
  private final LegacyRequestAdmission legacyAdmission;
  // The offset of the request at which the current entry is suspended, or NOT_SUSPENDED.
  private int resumeOffset = NOT_SUSPENDED;
  // A row can be read only once, so a suspended entry of rows continues from these records.
  private @Nullable ByteReader remainingRecords;

  BatchApplier(ShardComponents shard, RequestAdmission admission, BookPreloader bookPreloader) {
    this.shard = shard;
    this.bookPreloader = bookPreloader;
    requests = shard.history.getRequests();
    credit = shard.engine.getExposures().getCredit();
    currentAdmission = admission;
    legacyAdmission = new LegacyRequestAdmission(shard);
  }

  void requireNoSuspendedEntry() {
    if (resumeOffset != NOT_SUSPENDED) {
      throw new IllegalStateException("an entry is suspended at offset " + resumeOffset);
    }
  }

  /**
   * Applies the body of an entry of requests, or returns false if that entry must be suspended.
   *
   * @param verdicts empty unless the entry has verdicts
   */
  boolean applyBatch(
      ByteReader entry,
      boolean hasRows,
      ByteReader verdicts,
      RecordWindow window,
      ResultListener results) {
    Admission admission =
        shard.getRules().hasLegacyAdmission() ? legacyAdmission : currentAdmission;
    admission.startBatch(entry.readByte());
    long fillEpoch = entry.readVarLong();
    // The causal cut: an order sent in response to a fill must not settle before that fill. If the
    // window stops the seal short, the window is full and the order is refused.
    if (fillEpoch > shard.epochs.getOpenEpoch() && !shard.days.sealEpochs(fillEpoch - 1, 0)) {
      return false;
    }
    admission.startRequests();
    shard.engine.startRequests();
    boolean resumed = resumeOffset != NOT_SUSPENDED;
    if (!resumed && verdicts.hasRemaining()) {
      requests.startVerdicts(verdicts);
    }
    ByteReader records = remainingRecords == null ? entry : remainingRecords;
    if (shard.engine.hasSuspendedOrder() && !resumeOrder(records, admission, window, results)) {
      return false;
    }
    boolean finished =
        (hasRows && !resumed)
            ? applyRows(entry, admission, window, results)
            : applyRecords(records, admission, window, results);
    if (!finished) {
      return false;
    }
    requests.finishEntry();
    resumeOffset = NOT_SUSPENDED;
    remainingRecords = null;
    return true;
  }

  private boolean resumeOrder(
      ByteReader records, Admission admission, RecordWindow window, ResultListener results) {
    records.setPosition(resumeOffset);
    window.truncate(0);
    window.appendRecords(records, 1);
    if (!admission.resumeOrder(window.getRecord(0), results)) {
      return false;
    }
    requests.finishRequest(window.getRequests()[0]);
    resumeOffset = window.getEndOffset(0);
    return true;
  }

  private boolean applyRows(
      ByteReader entry, Admission admission, RecordWindow window, ResultListener results) {
    window.startRows(entry);
    while (window.readRows(entry, shard.aliases)) {
      int appliedCount = applyWindow(admission, window, results);
      if (appliedCount < window.getCount()) {
        saveRemainingRows(entry, window, appliedCount);
        return false;
      }
    }
    return true;
  }

  private void saveRemainingRows(ByteReader entry, RecordWindow window, int appliedCount) {
    ByteWriter records = new ByteWriter();
    int firstIndex = appliedCount;
    do {
      for (int index = firstIndex; index < window.getCount(); index++) {
        window.getRecord(index).writeTo(records);
      }
      firstIndex = 0;
    } while (window.readRows(entry, shard.aliases));
    remainingRecords = new ByteReader(records.getArray(), 0, records.getLength());
    resumeOffset = 0;
  }

  private boolean applyRecords(
      ByteReader records, Admission admission, RecordWindow window, ResultListener results) {
    if (resumeOffset != NOT_SUSPENDED) {
      records.setPosition(resumeOffset);
    }
    while (window.readRecords(records)) {
      int appliedCount = applyWindow(admission, window, results);
      if (appliedCount < window.getCount()) {
        resumeOffset = window.getOffset(appliedCount);
        return false;
      }
    }
    return true;
  }

  /** Returns the number of requests before the first that suspends the entry. */
  private int applyWindow(Admission admission, RecordWindow window, ResultListener results) {
    shard.streams.preloadStreams(window);
    requests.preloadRequests(window.getRequests(), window.getCount());
    credit.preloadRequests(window.getRequests(), window.getCount());
    bookPreloader.preloadRequests(window.getRequests(), window.getCount());

    for (int position = 0; position < window.getCount(); position++) {
      if (!admission.applyRequest(window.getRecord(position), results)) {
        return position;
      }
      requests.finishRequest(window.getRequests()[position]);
    }
    return window.getCount();
  }
}
