package com.rivanne.history;

/**
 * Reads the trades of days that are not archived, from the latest blocks to the earliest, while the
 * state machine's entry is suspended. Owned by the shard's event loop.
 */
public final class BackwardFillScan {
  private final Workers workers;
  private final EventLog log;
  private final DayEnds dayEnds;
  private final int stepBlockCount;
  private final Visitor visitor;
  // The blocks below it are unread.
  private long endBlock;
  private boolean reading;

  /** Its methods never run concurrently. */
  public interface Visitor {
    /** Returns whether the scan continues with further trades of {@code day}. */
    boolean needsTrades(int day);

    /** Runs on a worker. Within one step, the trades arrive in ascending order. */
    void onTrade(int day, int instrumentId, long fillSequence, long price);
  }

  BackwardFillScan(
      Workers workers,
      EventLog log,
      DayEnds dayEnds,
      int stepBlockCount,
      int lastDay,
      Visitor visitor) {
    this.workers = workers;
    this.log = log;
    this.dayEnds = dayEnds;
    this.stepBlockCount = stepBlockCount;
    this.visitor = visitor;
    endBlock =
        dayEnds.getEnds().stream()
            .filter(end -> end.day() >= lastDay)
            .mapToLong(DayEnd::endBlock)
            .findFirst()
            .orElse(log.getOpenBlockNumber() + 1);
  }

  /**
   * Returns false if the caller must suspend its entry, and call again when it is offered again.
   */
  public boolean continueScan() {
    if (!reading) {
      if (endBlock <= dayEnds.getArchivedEnd().endBlock()
          || !visitor.needsTrades(dayEnds.getDayOfBlock(endBlock - 1))) {
        return true;
      }
      startStep(dayEnds.getDayOfBlock(endBlock - 1));
    }
    workers.suspendApply();
    return false;
  }

  private void startStep(int day) {
    long firstBlock = endBlock - 1;
    while (firstBlock > Math.max(dayEnds.getArchivedEnd().endBlock(), endBlock - stepBlockCount)
        && dayEnds.getDayOfBlock(firstBlock - 1) == day) {
      firstBlock--;
    }
    BlockRange range = log.captureRange(firstBlock, endBlock - firstBlock);
    endBlock = firstBlock;
    reading = true;
    workers.runTask(
        workers.selectLookupWorker(0),
        () -> range.visitEvents(event -> visitEvent(day, event)),
        () -> {
          reading = false;
          workers.resumeApply();
        });
  }

  private boolean visitEvent(int day, Event event) {
    if (event.getType().isFill()) {
      visitor.onTrade(day, event.request.getInstrumentId(), event.fillSequence, event.fillPrice);
    }
    return true;
  }
}
