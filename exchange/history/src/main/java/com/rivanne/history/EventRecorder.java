package com.rivanne.history;

import com.rivanne.cluster.control.BustTrade;
import com.rivanne.cluster.history.Bust;
import com.rivanne.cluster.history.BustedFill;
import com.rivanne.cluster.history.SplitTransfer;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.history.SequenceGaps.PendingRange;
import com.rivanne.history.SequenceGaps.RestoreGap;
import com.rivanne.history.layout.HistoryLayout;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.MatchedTrade;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.Timestamps;
import com.rivanne.storage.CorruptDataException;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Numbers a shard's events, and passes each to the log, the index and the live feed. Owned by the
 * shard's event loop.
 */
public final class EventRecorder {
  private final int shard;
  private final HistoryLayout layout;
  private final EventLog log;
  private final HistoryKeys keys;
  private final DuplicateDetector duplicates;
  private final Event event = new Event();
  private final BustTable busts = new BustTable();
  private @Nullable ReportGenerator liveReports;
  private long usedUpIdCount;
  private SequenceGaps gaps = SequenceGaps.NONE;
  private long lastSequence;
  // An event that starts below this sequence is in the open block.
  private long blockEndSequence;
  private int lateBeforeDay;
  private boolean orderInProgress;

  EventRecorder(
      int shard,
      HistoryLayout layout,
      EventLog log,
      HistoryKeys keys,
      DuplicateDetector duplicates) {
    this.shard = shard;
    this.layout = layout;
    this.log = log;
    this.keys = keys;
    this.duplicates = duplicates;
    event.epoch = 1;
  }

  long getLastSequence() {
    return lastSequence;
  }

  boolean isOrderInProgress() {
    return orderInProgress;
  }

  long getFillCount() {
    return event.fillCount;
  }

  long getEpoch() {
    return event.epoch;
  }

  void setEpoch(long epoch) {
    checkOrderInProgress(false);
    if (epoch < event.epoch) {
      throw new IllegalArgumentException(
          "epoch " + epoch + " is below the open epoch " + event.epoch);
    }
    event.epoch = epoch;
  }

  long getTimeUs() {
    return event.timeUs;
  }

  void advanceTime(long timeUs) {
    // The entry of a suspended order repeats its time.
    if (timeUs > event.timeUs) {
      checkOrderInProgress(false);
      event.timeUs = timeUs;
    }
    if (gaps.hasPendingRange() && timeUs != Timestamps.NONE) {
      skipRange(
          gaps.pendingRange() == PendingRange.CLOCK
              ? sequence -> SequenceClock.computeRangeToTime(sequence, timeUs)
              : sequence -> LegacySequenceRanges.computeRestoreRange(gaps, sequence, timeUs));
      gaps = gaps.withPendingRange(PendingRange.NONE);
    }
  }

  void resetTime(long timeUs) {
    checkOrderInProgress(false);
    event.timeUs = timeUs;
  }

  /** Records the day of each later request that was first sent before {@code day}. */
  void setLateBeforeDay(int day) {
    lateBeforeDay = day;
  }

  /** Returns the number of the block with the event that starts at {@code sequence}. */
  long getBlockNumber(long sequence) {
    return layout.getBlockNumber(gaps.toDenseSequence(sequence));
  }

  void skipSequences(long markedRound) {
    checkOrderInProgress(false);
    if (!RestoreRounds.usesClock(markedRound)) {
      skipLegacySequences(markedRound);
      return;
    }
    while (gaps.firstSequences().size() < RestoreRounds.getRound(markedRound)) {
      if (gaps.hasPendingRange()) {
        // The lost replicas may have skipped that range, at an unknown time.
        skipRange(SequenceClock::computeRangeToAnyTime);
      }
      appendGap();
      if (gaps.isRestored()) {
        gaps = gaps.withPendingRange(PendingRange.CLOCK);
      }
    }
    if (RestoreRounds.isRestore(markedRound)) {
      gaps = gaps.withPendingRange(PendingRange.CLOCK);
    }
  }

  private void skipLegacySequences(long markedRound) {
    if (RestoreRounds.isRestore(markedRound)) {
      gaps = gaps.withPendingRange(PendingRange.LEGACY_RESTORE);
    }
    while (gaps.firstSequences().size() < RestoreRounds.getRound(markedRound)) {
      appendGap();
      long sequenceCount = LegacySequenceRanges.computeRecoveryRange(gaps, lastSequence);
      if (RestoreRounds.hasStride(markedRound) && sequenceCount > 0) {
        skipRange(_ -> sequenceCount);
      }
    }
    if (RestoreRounds.hasOffset(markedRound)
        && LegacySequenceRanges.needsRecoveryOffset(gaps, lastSequence)) {
      skipRange(_ -> LegacySequenceRanges.RECOVERY_OFFSET);
    }
  }

  private void appendGap() {
    startEvent(EventType.GAP);
    event.clearResult();
    gaps = gaps.withGap(event.sequence);
    publishEvent();
  }

  /** The range lies between two blocks, because only a block's header holds a sequence. */
  private void skipRange(LongUnaryOperator computeCountAfter) {
    padOpenBlock();
    long sequenceCount = computeCountAfter.applyAsLong(lastSequence);
    gaps = gaps.withRange(new RestoreGap(lastSequence, sequenceCount));
    lastSequence += sequenceCount;
    appendPadding();
  }

  private void padOpenBlock() {
    while (getBlockNumber(lastSequence + 1) == log.getOpenBlockNumber()) {
      appendPadding();
    }
  }

  private void appendPadding() {
    startEvent(EventType.PADDING);
    event.clearResult();
    publishEvent();
  }

  /** Pads the open block to its end and opens the next. */
  void finishBlock() {
    checkOrderInProgress(false);
    padOpenBlock();
    log.startNextBlock(lastSequence + 1, event.fillCount, event.timeUs);
    duplicates.onBlockStart(/* startsDay= */ true, event.timeUs);
  }

  void setLiveReports(@Nullable ReportGenerator generator) {
    liveReports = generator;
  }

  /** Counts the original IDs that cancels have used up. No snapshot records it. */
  public long getUsedUpIdCount() {
    return usedUpIdCount;
  }

  /** Records a rejection. A cancel with {@link Reason#UNKNOWN_ORDER} uses its original ID up. */
  public void appendRejected(OrderRequest request, Reason reason) {
    appendRejected(request, reason, false);
  }

  /**
   * Records {@link Reason#ORDER_NOT_LIVE} after {@link RequestIndex#findEarlierOriginal}. A cancel
   * uses its original ID up for the open day, whose own order with that ID may be in transit.
   */
  public void appendEarlierOriginal(OrderRequest request) {
    appendRejected(request, Reason.ORDER_NOT_LIVE, true);
  }

  private void appendRejected(OrderRequest request, Reason reason, boolean namesEarlierDay) {
    startRequest(EventType.REJECTED, request);
    event.setRejection(reason, namesEarlierDay);
    if (event.consumesOriginalId()) {
      duplicates.addUsedUpId(request);
      usedUpIdCount++;
    }
    if (request.getAction() == Action.NEW) {
      addEndedId(request.getClientOrderId());
    } else if (reason == Reason.ORDER_NOT_LIVE) {
      duplicates.onLateCancel(request, event.timeUs);
    }
    publishEvent();
  }

  /** Records an accepted mass cancel, after the cancellations that it caused. */
  public void appendMassCancelled(OrderRequest request, int cancelledOrderCount) {
    startRequest(EventType.MASS_CANCELLED, request);
    event.clearResult();
    event.cancelledOrderCount = cancelledOrderCount;
    publishEvent();
  }

  /**
   * Records the cancellation of a resting order, with that order's state.
   *
   * @param request a cancel, whose own ID is empty unless {@code cause} is {@code REQUESTED}
   */
  public void appendCancelled(
      OrderRequest request,
      CancelCause cause,
      long orderId,
      Side side,
      long price,
      long filledQuantity,
      long remainingQuantity) {
    startRequest(EventType.CANCELLED, request);
    addEndedId(request.getOriginalClientOrderId());
    event.setCancelCause(cause);
    event.setOrder(
        OrderIds.getReportSequence(orderId), side, price, filledQuantity, remainingQuantity);
    indexOrder(event.orderSequence);
    publishEvent();
  }

  /** Records an accepted order and returns its ID. Its fills and {@link #finishOrder} follow. */
  public long beginOrder(OrderRequest request) {
    startRequest(EventType.ACCEPTED, request);
    event.setEnteringOrder(event.sequence, request.getSide(), 0);
    orderInProgress = true;
    log.getEncoder().writeAccepted(event);
    finishEvent(event.sequence);
    return OrderIds.createOrderId(shard, event.orderSequence);
  }

  /** Records an accepted replace. Its fills and {@link #finishOrder} follow. */
  public void beginReplace(OrderRequest request, long orderId, Side side, long filledQuantity) {
    startRequest(EventType.REPLACED, request);
    addEndedId(request.getOriginalClientOrderId());
    event.setEnteringOrder(OrderIds.getReportSequence(orderId), side, filledQuantity);
    orderInProgress = true;
    indexOrder(event.orderSequence);
    publishEvent();
  }

  /** Records a fill of the order in progress. {@code fillSequence} counts within the instrument. */
  public void appendFill(long fillSequence, long price, long quantity, MatchedTrade.Party passive) {
    checkOrderInProgress(true);
    if (quantity < 1 || quantity > event.remainingQuantity) {
      throw new IllegalArgumentException(
          "fill quantity " + quantity + " is outside 1.." + event.remainingQuantity);
    }
    startEvent(EventType.FILL);
    addFill(fillSequence, price, quantity, passive);
    log.getEncoder().writeFill(event);
    finishEvent(event.sequence + 1);
  }

  /** Records a trade between two resting orders. Needs {@link #finishLegacyBlock}. */
  public void appendAuctionTrade(MatchedTrade trade) {
    checkOrderInProgress(false);
    // An order's fills are consecutive, so it gets one index entry for each block.
    boolean followsFill = event.getType() == EventType.AUCTION_FILL;
    long previousBlock = log.getOpenBlockNumber();
    startEvent(EventType.AUCTION_FILL);
    followsFill &= previousBlock == log.getOpenBlockNumber();
    MatchedTrade.Party buyer = trade.getBuyer();
    long buyerSequence = OrderIds.getReportSequence(buyer.getOrderId());
    long sellerSequence = OrderIds.getReportSequence(trade.getSeller().getOrderId());
    if (!followsFill || buyerSequence != event.orderSequence) {
      indexOrder(buyerSequence);
    }
    if (!followsFill || sellerSequence != event.passiveOrderSequence) {
      indexOrder(sellerSequence);
    }
    event.request.getClientOrderId().copyFrom(buyer.getClientOrderId());
    event.setAuctionBuyer(
        trade.getInstrumentId(),
        buyer.getFirm(),
        buyerSequence,
        buyer.getRemainingQuantity() + trade.getQuantity());
    if (buyer.getRemainingQuantity() == 0) {
      addEndedId(buyer.getClientOrderId());
    }
    addFill(trade.getSequence(), trade.getPrice(), trade.getQuantity(), trade.getSeller());
    publishEvent();
  }

  /**
   * Pads the open block if it dates from before cluster version 5, and so can hold no auction fill.
   */
  public void finishLegacyBlock() {
    if (log.getEncoder().getVersion() < EventFormat.MASKED_VERSION) {
      finishBlock();
    }
  }

  /** Records the reversal of {@code fill}, with the open quantities of its orders. */
  public void appendBust(
      BustedFill fill, BustTrade command, long buyerOpenQuantity, long sellerOpenQuantity) {
    checkOrderInProgress(false);
    finishLegacyBlock();
    startEvent(EventType.BUST);
    event.addBust(
        new Bust(
            event.sequence,
            event.fillCount + 1,
            event.epoch,
            event.timeUs,
            fill,
            command.reason(),
            command.commandId(),
            buyerOpenQuantity,
            sellerOpenQuantity));
    busts.addBust(event.getBust());
    publishEvent();
  }

  /** Records shares that a split moves. */
  public SplitTransfer appendTransfer(SplitTransfer.Terms terms, int firm, long change) {
    checkOrderInProgress(false);
    finishLegacyBlock();
    startEvent(EventType.TRANSFER);
    event.addTransfer(
        new SplitTransfer(event.fillCount + 1, event.epoch, event.timeUs, terms, firm, change));
    publishEvent();
    return event.getTransfer();
  }

  public BustTable getBusts() {
    return busts;
  }

  private void addFill(long fillSequence, long price, long quantity, MatchedTrade.Party passive) {
    event.addFill(quantity);
    event.fillSequence = fillSequence;
    event.fillPrice = price;
    event.passiveOrderSequence = OrderIds.getReportSequence(passive.getOrderId());
    event.passiveFirm = passive.getFirm();
    event.passiveClientOrderId.copyFrom(passive.getClientOrderId());
    event.passiveRemainingQuantity = passive.getRemainingQuantity();
    if (passive.getRemainingQuantity() == 0) {
      duplicates.addEndedId(
          passive.getFirm(), event.request.getInstrumentId(), passive.getClientOrderId());
    }
  }

  /** Ends the order in progress. A remainder that is not {@code resting} is reported cancelled. */
  public void finishOrder(boolean resting) {
    finishOrder(resting ? CancelCause.NONE : CancelCause.UNFILLED);
  }

  /** Ends the order in progress. Its remainder rests if {@code cause} is {@code NONE}. */
  public void finishOrder(CancelCause cause) {
    checkOrderInProgress(true);
    if (cause != CancelCause.NONE && event.remainingQuantity > 0) {
      startEvent(EventType.EXPIRED);
      event.setCancelCause(cause);
      log.getEncoder().writeExpiry(event);
      finishEvent(event.sequence);
    }
    if (cause != CancelCause.NONE || event.remainingQuantity == 0) {
      // Clients also cancel orders that could never rest.
      addEndedId(event.request.getClientOrderId());
    }
    orderInProgress = false;
  }

  /** Copies the counters, and returns their encoder for any thread. */
  Consumer<ByteWriter> captureState() {
    checkOrderInProgress(false);
    long sequence = lastSequence;
    long epoch = event.epoch;
    long fillCount = event.fillCount;
    SequenceGaps capturedGaps = gaps;
    return state -> {
      state.writeVarLong(sequence);
      state.writeVarLong(epoch);
      state.writeVarLong(fillCount);
      capturedGaps.writeTo(state);
    };
  }

  void restoreState(ByteReader state) {
    lastSequence = state.readVarLong();
    event.epoch = state.readVarLong();
    event.fillCount = state.readVarLong();
    gaps = SequenceGaps.readFrom(state);
  }

  private void startRequest(EventType type, OrderRequest request) {
    checkOrderInProgress(false);
    startEvent(type);
    event.request.copyFrom(request);
    if (!request.getClientOrderId().isEmpty()) {
      duplicates.addOwnId(request);
      int requestDay = duplicates.getDayEnds().getRequestDay(request);
      event.lateRequestDay = requestDay < lateBeforeDay ? requestDay : 0;
    }
  }

  private void addEndedId(ClientOrderId id) {
    duplicates.addEndedId(event.request.getFirm(), event.request.getInstrumentId(), id);
  }

  private void startEvent(EventType type) {
    event.sequence = lastSequence + 1;
    if (event.sequence >= blockEndSequence) {
      locateBlock();
    }
    event.setType(type);
  }

  private void locateBlock() {
    if (getBlockNumber(event.sequence) != log.getOpenBlockNumber()) {
      startNextBlock();
    }
    long denseEndSequence = (log.getOpenBlockNumber() + 1) << layout.sequencesPerBlockLog2();
    blockEndSequence = event.sequence + denseEndSequence - gaps.toDenseSequence(event.sequence);
  }

  private void startNextBlock() {
    log.startNextBlock(event.sequence, event.fillCount, event.timeUs);
    duplicates.onBlockStart(/* startsDay= */ false, event.timeUs);
    if (orderInProgress) {
      event.setType(EventType.CONTINUATION);
      log.getEncoder().writeEvent(event);
      indexOrder(event.orderSequence);
    }
  }

  /** Lists the open block under the order. */
  private void indexOrder(long orderSequence) {
    keys.addOrderKey(orderSequence, getBlockNumber(orderSequence));
  }

  private void publishEvent() {
    log.getEncoder().writeEvent(event);
    finishEvent(event.getLastSequence());
  }

  private void finishEvent(long eventLastSequence) {
    event.lateRequestDay = 0;
    lastSequence = eventLastSequence;
    if (liveReports != null) {
      liveReports.emitReports(event);
    }
  }

  private void checkOrderInProgress(boolean expected) {
    if (orderInProgress != expected) {
      throw new IllegalStateException(
          "orderInProgress is " + orderInProgress + " after sequence " + lastSequence);
    }
  }

  /**
   * Throws {@link CorruptDataException} unless the restored log has a block for every earlier
   * sequence.
   */
  void verifyBlockCount() {
    long firstSequence = new EventDecoder(log.copyOpenBlock()).getNextSequence();
    long expectedCount = getBlockNumber(firstSequence);
    if (log.getOpenBlockNumber() != expectedCount) {
      throw new CorruptDataException(
          EventLog.NAME,
          "found " + log.getOpenBlockNumber() + " blocks, expected " + expectedCount);
    }
  }
}
