package com.rivanne.history;

import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.ReferenceData;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Divides a shard's history into trading days, and forgets the archived ones. Owned by the shard's
 * event loop.
 *
 * <p>A day starts a new block, event file and index segment, so it can be deleted whole. An
 * archived day becomes invisible at one log position on every replica. Its files go later, once no
 * worker can be reading them.
 *
 * <p>A day ends with a full block, and the next starts new event and span files. The recent table
 * is written out, and table numbers skip to a multiple of the largest segment, so no merge spans
 * two days. Each day that is not archived therefore keeps up to nine small segments, whose filters
 * an ID must pass unless it is its firm's highest. A request that names its day reads no block of
 * an earlier one.
 */
public final class HistoryDays {
  private final Workers workers;
  private final EventLog log;
  private final HistoryKeys keys;
  private final SpanLog spans;
  private final DuplicateDetector duplicates;
  private final EventRecorder recorder;
  private final ArchivedIds archivedIds = new ArchivedIds();
  private final List<String> obsoleteFileNames = new ArrayList<>();
  private DayEnds dayEnds = DayEnds.NONE;
  private final TransactTimes transactTimes;
  private boolean idReuseEnabled;
  private int upgradeDay;

  HistoryDays(
      Workers workers,
      EventLog log,
      HistoryKeys keys,
      SpanLog spans,
      DuplicateDetector duplicates,
      EventRecorder recorder) {
    this.workers = workers;
    this.log = log;
    this.keys = keys;
    this.spans = spans;
    this.duplicates = duplicates;
    this.recorder = recorder;
    transactTimes =
        new TransactTimes(
            recorder::getTimeUs, bounds -> setDayEnds(dayEnds.withTransactTimeBounds(bounds)));
  }

  public int getOpenDay() {
    return dayEnds.getOpenDay();
  }

  /** Returns the last archived day, or 0. */
  public int getArchivedDay() {
    return dayEnds.getArchivedEnd().day();
  }

  /** Returns the closes of the last archived day and of each later day that has ended. */
  public List<DaySchedule> listCloses() {
    return dayEnds.getEnds().stream()
        .filter(end -> end.day() > 0)
        .map(end -> new DaySchedule(end.day(), end.closeEpoch(), 0))
        .toList();
  }

  /** Returns the day of an order that is not archived. */
  public int getDayOfOrder(long orderId) {
    return dayEnds.getDayOfBlock(recorder.getBlockNumber(OrderIds.getReportSequence(orderId)));
  }

  /** Returns false only if no archived day has used {@code id} in the request's ID space. */
  public boolean mightHaveArchivedId(OrderRequest request, ClientOrderId id) {
    return archivedIds.mightContain(request.getFirm(), id)
        && (ReferenceData.getWildcardShard(request) >= 0
            || getInstrumentIdBounds().mightHaveArchivedId(request.getFirm(), id));
  }

  /** Returns false only if {@code id} is above every ID of the days before {@code day}. */
  public boolean mightHaveIdBefore(int day, OrderRequest request, ClientOrderId id) {
    return archivedIds.mightContainThrough(day - 1, request.getFirm(), id);
  }

  public TransactTimes getTransactTimes() {
    return transactTimes;
  }

  /**
   * Returns whether an archived day may have received {@code request}, and have used {@code id}.
   */
  public boolean mightBeOfArchivedDay(OrderRequest request, ClientOrderId id) {
    return dayEnds.getRequestDay(request) <= getArchivedDay() && mightHaveArchivedId(request, id);
  }

  /** See {@link DayEnds#getRequestDay}. */
  public int getRequestDay(OrderRequest request) {
    return dayEnds.getRequestDay(request);
  }

  /** See {@link DayEnds#mayBeRebuiltRetry}. */
  public boolean mayBeRebuiltRetry(OrderRequest request) {
    return dayEnds.mayBeRebuiltRetry(request);
  }

  /** Starts to follow the rules of cluster version 6, which no snapshot records. Idempotent. */
  public void enableVersion6() {
    DayEnds enabled = dayEnds.withVersion6Rules();
    if (!enabled.equals(dayEnds)) {
      setDayEnds(enabled);
    }
  }

  /** Call once, in the entry that starts cluster version 6. */
  public void recordUpgrade() {
    if (recorder.getLastSequence() > 0) {
      upgradeDay = getOpenDay();
    }
  }

  /** Returns the day on which cluster version 6 started, or 0 if no report precedes that. */
  public int getUpgradeDay() {
    return upgradeDay;
  }

  /** Returns an encoder of {@link #getUpgradeDay} that any thread may run. */
  public Consumer<ByteWriter> captureUpgradeDay() {
    int capturedDay = upgradeDay;
    return writer -> writer.writeVarInt(capturedDay);
  }

  public void restoreUpgradeDay(ByteReader reader) {
    upgradeDay = reader.readVarInt();
  }

  public InstrumentIdBounds getInstrumentIdBounds() {
    return duplicates.getInstrumentIdBounds();
  }

  /**
   * Starts to record what tells the uses of one ID on different days apart: the day of each late
   * request, and the highest IDs at each close. Idempotent.
   */
  void enableIdReuse() {
    if (!idReuseEnabled) {
      idReuseEnabled = true;
      // The current highest IDs also bound those of the days that are closed already.
      FirmIdTable bounds = keys.getRisingIds().getHighestIds();
      dayEnds.getEnds().stream()
          .filter(end -> end.day() > 0)
          .forEach(end -> archivedIds.addDay(end.day(), bounds));
      setDayEnds(dayEnds);
    }
  }

  /** Returns the last archived epoch, or 0. */
  public long getArchivedEpoch() {
    return dayEnds.getArchivedEnd().closeEpoch();
  }

  /** Returns the lowest sequence after which every report can still be read. */
  public long getArchivedSequence() {
    return dayEnds.getArchivedEnd().lastReportSequence();
  }

  public boolean isArchived(long sequence) {
    return sequence >= 1 && sequence <= getArchivedSequence();
  }

  /** Returns whether the next snapshot would delete an archived day's files. */
  public boolean hasObsoleteFiles() {
    return !obsoleteFileNames.isEmpty();
  }

  /** Ends {@code day}, of which no order may still be live. */
  public void endDay(int day, long closeEpoch) {
    long lastReportSequence = recorder.getLastSequence();
    recorder.finishBlock();
    log.submitCompleteBlocks();
    log.startFileAt(log.getOpenBlockNumber());
    keys.getIndex().startDay(log.getOpenBlockNumber());
    if (idReuseEnabled) {
      archivedIds.addDay(day, keys.getRisingIds().getHighestIds());
      getInstrumentIdBounds().endDay(day);
    }
    setDayEnds(
        dayEnds.withEnd(new DayEnd(day, closeEpoch, lastReportSequence, log.getOpenBlockNumber())));
    transactTimes.endDay(day);
  }

  /** Forgets the ended days through {@code day}. */
  public void archiveThrough(int day) {
    DayEnds remaining = dayEnds.withArchivedDay(day);
    if (remaining.getArchivedEnd().day() > getArchivedDay()) {
      setDayEnds(remaining);
      applyArchivedDay();
      transactTimes.archiveThrough(getArchivedDay());
      dropArchivedFiles();
    }
  }

  /** Returns the heap of the bounds on each firm's IDs and transact times. */
  long estimateHeapBytes() {
    return archivedIds.estimateHeapBytes()
        + getInstrumentIdBounds().estimateHeapBytes()
        + transactTimes.estimateHeapBytes();
  }

  DayEnds getDayEnds() {
    return dayEnds;
  }

  boolean isIdReuseEnabled() {
    return idReuseEnabled;
  }

  void dropArchivedFiles() {
    long endBlock = log.getFirstBlockNumber();
    if (endBlock > 0) {
      workers.awaitQueuedTasks(
          () -> {
            log.dropFilesBefore(endBlock, obsoleteFileNames::addAll);
            spans.dropFilesBefore(endBlock, obsoleteFileNames::addAll);
            keys.getIndex().dropSegmentsBefore(endBlock, obsoleteFileNames::addAll);
          });
    }
  }

  List<String> takeObsoleteFileNames() {
    List<String> fileNames = List.copyOf(obsoleteFileNames);
    obsoleteFileNames.clear();
    return fileNames;
  }

  Consumer<ByteWriter> captureState() {
    List<DayEnd> captured = dayEnds.getEnds();
    Consumer<ByteWriter> ends = state -> ListCodec.writeList(state, captured, DayEnd::writeTo);
    return idReuseEnabled ? ends.andThen(archivedIds.captureState()) : ends;
  }

  void restoreState(ByteReader state, boolean hasIdReuse) {
    idReuseEnabled = hasIdReuse;
    setDayEnds(dayEnds.withEnds(ListCodec.readList(state, DayEnd::readFrom)));
    if (hasIdReuse) {
      archivedIds.restoreState(state);
    }
    applyArchivedDay();
    log.startFileAt(dayEnds.getEnds().getLast().endBlock());
  }

  private void setDayEnds(DayEnds value) {
    dayEnds = value;
    duplicates.setDayEnds(value);
    spans.startDay(value.getEnds().getLast().endBlock());
    recorder.setLateBeforeDay(idReuseEnabled ? value.getOpenDay() : 0);
  }

  private void applyArchivedDay() {
    log.setFirstBlockNumber(dayEnds.getArchivedEnd().endBlock());
    archivedIds.archiveThrough(getArchivedDay());
    recorder.getBusts().removeThroughSequence(getArchivedSequence());
    getInstrumentIdBounds().archiveThrough(getArchivedDay());
  }
}
