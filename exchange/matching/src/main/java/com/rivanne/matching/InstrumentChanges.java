package com.rivanne.matching;

import com.rivanne.cluster.control.ChangeCommand;
import com.rivanne.cluster.control.ChangeCommand.BookSplit;
import com.rivanne.cluster.control.ChangeCommand.SubmitChange;
import com.rivanne.cluster.control.ChangeCommand.WithdrawChange;
import com.rivanne.cluster.control.ChangeRecord;
import com.rivanne.cluster.control.ChangeRecord.State;
import com.rivanne.cluster.control.InstrumentChange;
import com.rivanne.cluster.control.InstrumentChange.Delisting;
import com.rivanne.cluster.control.InstrumentChange.Split;
import com.rivanne.cluster.control.InstrumentChange.TickChange;
import com.rivanne.cluster.control.ShardChanges;
import com.rivanne.cluster.control.ShardChanges.Condition;
import com.rivanne.cluster.history.SplitTransfer;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.history.ShardHistory;
import com.rivanne.matching.PriceOverrides.Kind;
import com.rivanne.matching.auction.Market;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import com.rivanne.settlement.ShardEpochs;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Changes a shard's instruments between trading days, each with an empty book and before its first
 * trade of the day. Owned by the shard's event loop; changed only by log entries of cluster version
 * 5 or later. See journal/decisions/trading-day/overnight-changes.md.
 *
 * <p>A shard has no positions. So a split halts its instrument, which makes them constant, and the
 * leader reads them from the ledger and logs a {@link BookSplit}. That one entry moves the shares,
 * scales the prices, applies the changes that have waited for it, and ends the halt.
 */
public final class InstrumentChanges {
  private final Markets markets;
  private final ShardHistory history;
  private final ShardEpochs epochs;
  private final BulkCanceller canceller;
  private final IntConsumer failureListener;
  private final List<ChangeRecord> records = new ArrayList<>();
  private final PriceOverrides overrides = new PriceOverrides();
  // Derived from the records.
  private List<ChangeRecord> dueSplits = List.of();
  // Not replicated. It tells a leader to announce the listing again.
  private long tickChangeCount;
  // Derived from the venue's state.
  private boolean deferred;
  // The latest day whose changes have been deferred, or 0. Derived from the open day.
  private int deferredDay;
  // Whether a change waits for the instrument's earlier split.
  private boolean waitsForSplits;

  /** {@code failureListener} gets the ID of each instrument whose split has failed. */
  InstrumentChanges(
      Markets markets,
      ShardHistory history,
      ShardEpochs epochs,
      BulkCanceller canceller,
      IntConsumer failureListener) {
    this.markets = markets;
    this.history = history;
    this.epochs = epochs;
    this.canceller = canceller;
    this.failureListener = failureListener;
  }

  /**
   * Returns the first adjusting split of each instrument that has one, unless they are deferred.
   */
  public List<ChangeRecord> getDueSplits() {
    return deferred ? List.of() : dueSplits;
  }

  void enableVersion6() {
    waitsForSplits = true;
    updateDueSplits();
  }

  List<ChangeRecord> getRecords() {
    return Collections.unmodifiableList(records);
  }

  PriceOverrides getOverrides() {
    return overrides;
  }

  /**
   * Keeps the changes that are already due from scaling {@code price}, which the operator has just
   * set. {@link Prices#NONE} lets them scale the current price again.
   */
  void overridePrice(List<Integer> instrumentIds, Kind kind, long price) {
    if (waitsForSplits) {
      var ids = Set.copyOf(instrumentIds);
      int openDay = history.getDays().getOpenDay();
      records.stream()
          .filter(record -> record.isPending() && record.change().day() <= openDay)
          .filter(record -> ids.contains(record.instrumentId()))
          .forEach(record -> overrides.setPrice(record, kind, price));
    }
  }

  /** Call after a day close has made each closing price the reference. */
  void startDay(int day) {
    overrides.removeReferences(id -> markets.getMarket(id).getPrices().getClosingPrice() != null);
    startDueChanges(day);
  }

  public long getTickChangeCount() {
    return tickChangeCount;
  }

  public ShardChanges describeChanges() {
    Map<Integer, Condition> conditions = new TreeMap<>();
    markets
        .getMarkets()
        .forEach(open -> conditions.put(open.getInstrumentId(), getCondition(open)));
    return new ShardChanges(
        history.getDays().getOpenDay(),
        markets.getConfig().firmCount(),
        conditions,
        List.copyOf(records));
  }

  /** Returns the number of cancelled orders, or {@link BulkCanceller#SUSPENDED}. */
  int applyCommand(ChangeCommand command) {
    return switch (command) {
      case SubmitChange submission -> submitChange(submission);
      case WithdrawChange withdrawal -> withdrawChange(withdrawal);
      case BookSplit booking -> bookSplit(booking);
    };
  }

  /**
   * Starts the changes of {@code day}, whose instruments must have no orders, in the order of their
   * submission. A delisting withdraws the changes of its instrument that have not started.
   */
  private void startDueChanges(int day) {
    if (deferred) {
      deferredDay = day;
      updateDueSplits();
      return;
    }
    for (int index = 0; index < records.size(); index++) {
      ChangeRecord record = records.get(index);
      if (record.state() == State.SCHEDULED
          && record.change().day() <= day
          && !isDelisted(record)) {
        State state = waitsForSplits ? State.ADJUSTING : startChange(record);
        records.set(index, record.withState(state, epochs.getOpenEpoch()));
      }
    }
    applyWaitingChanges();
  }

  /** Applies each instrument's adjusting changes up to its next split, which halts it. */
  private void applyWaitingChanges() {
    BitSet splittingIds = new BitSet();
    // Under cluster version 5 a delisting overtook an earlier split, which must still complete.
    BitSet delistedIds = new BitSet();
    for (int index : listAdjustingIndexes()) {
      ChangeRecord record = records.get(index);
      if (waitsForSplits && !splittingIds.get(record.instrumentId())) {
        State state =
            delistedIds.get(record.instrumentId()) ? State.WITHDRAWN : startChange(record);
        if (record.change().terms() instanceof Delisting) {
          delistedIds.set(record.instrumentId());
        }
        if (state == State.ADJUSTING) {
          splittingIds.set(record.instrumentId());
        } else {
          records.set(index, record.withState(state, epochs.getOpenEpoch()));
        }
      }
    }
    withdrawScheduledChanges(this::isDelisted);
    updateDueSplits();
  }

  /** Returns the indexes of the adjusting records, in the order in which they apply. */
  private List<Integer> listAdjustingIndexes() {
    return IntStream.range(0, records.size())
        .filter(index -> records.get(index).state() == State.ADJUSTING)
        .boxed()
        .sorted(
            Comparator.comparingInt(
                index -> waitsForSplits ? records.get(index).change().day() : 0))
        .toList();
  }

  /**
   * After a restore or recovery, changes wait until the operator has repeated the withdrawals that
   * may be lost. An instrument with an overdue change is halted, which keeps its book empty.
   */
  void setDeferred(boolean value) {
    if (deferred == value) {
      return;
    }
    deferred = value;
    int openDay = history.getDays().getOpenDay();
    deferredDay = deferred ? openDay : 0;
    records.stream()
        .filter(record -> record.state() == State.SCHEDULED)
        .mapToInt(record -> record.change().day())
        .filter(day -> !deferred && day <= openDay)
        .distinct()
        .sorted()
        .forEachOrdered(this::startDueChanges);
    updateDueSplits();
  }

  private boolean isDelisted(ChangeRecord record) {
    return markets.getMarket(record.instrumentId()).isDelisted();
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    List<ChangeRecord> captured = List.copyOf(records);
    return writer -> ListCodec.writeList(writer, captured, ChangeRecord::writeTo);
  }

  void restoreState(ByteReader reader) {
    records.addAll(ListCodec.readList(reader, ChangeRecord::readFrom));
    updateDueSplits();
  }

  private int submitChange(SubmitChange command) {
    ShardChanges current = describeChanges();
    if (current.findProblem(command, Integer::toString) != null) {
      return 0;
    }
    InstrumentChange change = command.change();
    BitSet newIds = new BitSet();
    command.instrumentIds().forEach(newIds::set);
    current.selectRecords(change.id()).keySet().forEach(newIds::clear);
    int cancelledCount = 0;
    if (change.day() == current.openDay() && !newIds.isEmpty()) {
      cancelledCount =
          canceller.cancelOrders(
              order -> isSelected(newIds, order), CancelCause.INSTRUMENT_CHANGED);
    }
    if (cancelledCount != BulkCanceller.SUSPENDED) {
      newIds.stream().forEach(id -> records.add(new ChangeRecord(id, change, State.SCHEDULED, 0)));
      forgetExcessRecords(current);
      startDueChanges(current.openDay());
    }
    return cancelledCount;
  }

  private boolean isSelected(BitSet instrumentIds, int order) {
    // The record of an ended order may hold any value.
    return markets.getOrders().isLive(order)
        && instrumentIds.get(markets.getOrders().getInstrumentId(order));
  }

  private void forgetExcessRecords(ShardChanges current) {
    for (Iterator<ChangeRecord> oldest = records.iterator();
        records.size() > ShardChanges.MAX_RECORD_COUNT; ) {
      if (current.isForgettable(oldest.next())) {
        oldest.remove();
      }
    }
  }

  private int withdrawChange(WithdrawChange command) {
    var instrumentIds = Set.copyOf(command.instrumentIds());
    withdrawScheduledChanges(
        record ->
            record.change().id().equals(command.changeId())
                && instrumentIds.contains(record.instrumentId()));
    updateDueSplits();
    return 0;
  }

  private void withdrawScheduledChanges(Predicate<ChangeRecord> filter) {
    records.replaceAll(
        record ->
            record.state() == State.SCHEDULED && filter.test(record)
                ? record.withState(State.WITHDRAWN, epochs.getOpenEpoch())
                : record);
  }

  private State startChange(ChangeRecord record) {
    int instrumentId = record.instrumentId();
    return switch (record.change().terms()) {
      case TickChange(long tickSize) -> {
        markets.setTickSize(instrumentId, tickSize);
        tickChangeCount++;
        scalePrices(record, 1, 1);
        yield State.APPLIED;
      }
      case Delisting _ -> {
        markets.getMarket(instrumentId).delist();
        markets.publishState(instrumentId);
        yield State.APPLIED;
      }
      case Split _ -> State.ADJUSTING;
    };
  }

  private int bookSplit(BookSplit command) {
    ChangeRecord booked = command.split();
    if (!getDueSplits().contains(booked) || epochs.isWindowFull()) {
      return 0;
    }
    int instrumentId = booked.instrumentId();
    Split split = (Split) booked.change().terms();
    if (command.transfers() == null) {
      failureListener.accept(instrumentId);
    } else {
      command.transfers().forEach(transfer -> recordTransfer(instrumentId, split, transfer));
      scalePrices(booked, split.oldShares(), split.newShares());
    }
    State result = command.transfers() == null ? State.FAILED : State.APPLIED;
    long epoch = epochs.getOpenEpoch();
    records.set(records.indexOf(booked), booked.withState(result, epoch));
    // The instrument's next split starts from the positions that this epoch leaves.
    records.replaceAll(
        record ->
            record.state() == State.ADJUSTING && record.instrumentId() == instrumentId
                ? record.withState(State.ADJUSTING, epoch)
                : record);
    applyWaitingChanges();
    return 0;
  }

  private void recordTransfer(int instrumentId, Split split, BookSplit.Transfer transfer) {
    var terms =
        new SplitTransfer.Terms(
            instrumentId, split.newShares(), split.oldShares(), split.venueAccount());
    SplitTransfer event =
        history.getRecorder().appendTransfer(terms, transfer.firm(), transfer.change());
    epochs.addFill(
        instrumentId, event.getFirm(Side.BUY), event.getFirm(Side.SELL), 0, event.getQuantity());
  }

  /**
   * Multiplies the prices from before {@code record} by a fraction, and rounds them to the tick.
   */
  private void scalePrices(ChangeRecord record, int numerator, int denominator) {
    int instrumentId = record.instrumentId();
    var prices = markets.getMarket(instrumentId).getPrices();
    prices.scaleReferences(numerator, denominator);
    prices.setReferences(overrides.getPrice(record, Kind.REFERENCE));
    BandGuard band = markets.findBand(instrumentId);
    if (band != null && band.getBand().referencePrice() != Prices.NONE) {
      long centerPrice = overrides.getPrice(record, Kind.BAND_CENTER);
      band.setReferencePrice(
          centerPrice == Prices.NONE
              ? prices.scalePrice(band.getBand().referencePrice(), numerator, denominator)
              : centerPrice);
      markets.publishState(instrumentId);
    }
  }

  private void updateDueSplits() {
    overrides.retainPendingChanges(records);
    Map<Integer, ChangeRecord> firstByInstrument = new LinkedHashMap<>();
    listAdjustingIndexes().stream()
        .map(records::get)
        .forEach(record -> firstByInstrument.putIfAbsent(record.instrumentId(), record));
    dueSplits = List.copyOf(firstByInstrument.values());
    BitSet haltedIds = new BitSet();
    firstByInstrument.keySet().forEach(haltedIds::set);
    records.stream()
        .filter(record -> record.state() == State.SCHEDULED && record.change().day() <= deferredDay)
        .forEach(record -> haltedIds.set(record.instrumentId()));
    for (Market market : markets.getMarkets()) {
      if (market.setAdjusting(haltedIds.get(market.getInstrumentId()))) {
        markets.publishState(market.getInstrumentId());
      }
    }
  }

  private static Condition getCondition(Market market) {
    if (market.isDelisted()) {
      return Condition.DELISTED;
    }
    return market.getPrices().hasTradedToday() ? Condition.TRADED_TODAY : Condition.UNTRADED_TODAY;
  }
}
