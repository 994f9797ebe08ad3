package com.rivanne.matching;

import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.history.HistoryDays;
import com.rivanne.history.Lookup;
import com.rivanne.history.RequestIndex;
import com.rivanne.history.ShardHistory;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceRejection;
import com.rivanne.settlement.ShardEpochs;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Seals a shard's epochs, and closes and archives its trading days as the ledger's schedule says.
 * Owned by the shard's event loop; changed only by log entries.
 *
 * <p>Orders expire inside the day's last epoch, before its seal. So once that epoch is settled, no
 * order of the day is live on any shard.
 */
public final class TradingDays {
  // Precedes the times of the open in a snapshot of releases through 0.3.0. The format without them
  // starts with openDay.
  private static final int FORMAT_WITH_OPEN_TIMES = 0;

  private final ShardEpochs epochs;
  private final ShardHistory history;
  private final RequestIndex requests;
  private final BulkCanceller canceller;
  // Gets each day whose orders have expired.
  private final IntConsumer closeListener;
  // Rejected because their day had not begun. Duplicate detection for that day does not search the
  // day that recorded them, which may be archived by then.
  private final RejectionTable prematureRequests = new RejectionTable();
  // Rejected because another request had their ID. Only this shows, once an earlier day is
  // archived, that the rejection has been given. Holds the earliest day that such a request
  // carried.
  private final RejectionTable usedIdRejections = new RejectionTable();
  private final IdReuseDays idReuseDays = new IdReuseDays();
  private final IdRejections idRejections;
  private DaySchedule schedule = DaySchedule.NONE;
  private int openDay = 1;
  // The shard's time when it opened openDay.
  private long openTimeUs;
  private long requiredSealEpoch;
  // Zero until a day is archived, because a client that does not know the day sends 0.
  private int firstRetainedDay;
  private boolean hasVersion6Rules;

  TradingDays(
      ShardEpochs epochs,
      ShardHistory history,
      BulkCanceller canceller,
      IntConsumer closeListener) {
    this.closeListener = closeListener;
    this.epochs = epochs;
    this.history = history;
    requests = history.getRequests();
    this.canceller = canceller;
    idRejections = new IdRejections(history.getDays()::getArchivedDay);
  }

  /** Starts to follow the rules of cluster version 6, which no snapshot records. Idempotent. */
  void enableVersion6() {
    hasVersion6Rules = true;
    history.getDays().enableVersion6();
  }

  boolean hasVersion6Rules() {
    return hasVersion6Rules;
  }

  /** Returns the latest day that every shard is known to have opened, which clients may use. */
  public int getVenueDay() {
    return schedule.closingDay() + (schedule.closeEpoch() <= epochs.getSettledEpoch() ? 1 : 0);
  }

  /** Returns the day that this shard has opened, which may be later than {@link #getVenueDay}. */
  public int getOpenDay() {
    return openDay;
  }

  /** Returns the time after which no request was applied on a day before {@link #getOpenDay}. */
  public long getOpenTimeUs() {
    return openTimeUs;
  }

  /**
   * Returns the refusal of a request that the shard may have decided and then forgotten, or {@link
   * Reason#NONE}.
   *
   * @param lookup what {@code findResult} has just returned for {@code request}
   */
  Reason checkArchivedDays(OrderRequest request, Lookup lookup) {
    if (hasVersion6Rules && isUsedIdRejection(request, lookup) && hasUsedIdRejection(request)) {
      return Reason.NONE;
    }
    if (request.isDatedByTransactTime()) {
      return mayRepeatUnknownRequest(request, lookup) ? Reason.TRADING_DAY_REQUIRED : Reason.NONE;
    }
    return firstRetainedDay == 0
        ? Reason.NONE
        : checkArchivedIds(request, lookup, request.getDaySource() != DaySource.CALLER);
  }

  /** Returns whether a day is archived, or a premature request is stored. */
  boolean hasRecordsOutsideHistory() {
    return firstRetainedDay > 0 || !prematureRequests.isEmpty();
  }

  /**
   * Returns whether a request with an unused ID is a stored premature one, or is refused for an
   * archived day.
   */
  boolean matchesRecordOutsideHistory(OrderRequest request) {
    return prematureRequests.findRecordedDay(request, request.getTradingDay())
            != RejectionTable.NOT_REJECTED
        || checkArchivedDays(request, Lookup.ABSENT) != Reason.NONE;
  }

  /** As {@link #checkArchivedDays}, under cluster versions 1 to 3. */
  Reason checkArchivedDaysOfVersion3(OrderRequest request, Lookup lookup) {
    return firstRetainedDay == 0 ? Reason.NONE : checkArchivedIds(request, lookup, false);
  }

  private boolean mayRepeatUnknownRequest(OrderRequest request, Lookup lookup) {
    return (lookup == Lookup.FOUND && (!hasVersion6Rules || isFirstResult(lookup)))
        ? requests.getFoundReason() == Reason.TRADING_DAY_REQUIRED
        : history.getDays().mightBeOfArchivedDay(request, request.getClientOrderId());
  }

  private Reason checkArchivedIds(OrderRequest request, Lookup lookup, boolean isDayInferred) {
    boolean undated = request.getDaySource() == DaySource.UNKNOWN;
    // The day of an undated request is only its session's, which may be outdated.
    if (undated && isFirstResult(lookup)) {
      return Reason.NONE;
    }
    boolean outdated = request.getTradingDay() < firstRetainedDay;
    // A use that was first sent on a later day belongs to another request.
    boolean repeated =
        lookup == Lookup.FOUND
            && (!outdated || requests.getFoundSendDay() <= request.getTradingDay());
    if (isDayInferred) {
      // Either no archived day had the ID, or this request already has its final result.
      if (lookup == Lookup.FOUND
          && (repeated || undated)
          && (idReuseDays.hasOnlyNewIds(request.getFirm(), requests.getFoundDay())
              || hasUsedIdRejection(request))) {
        return Reason.NONE;
      }
      if ((repeated && isFirstResult(lookup)) || !mightConcernArchivedId(request, outdated)) {
        return Reason.NONE;
      }
      return outdated && !undated ? Reason.TRADING_DAY_ARCHIVED : Reason.TRADING_DAY_REQUIRED;
    }
    if (outdated && !(undated && request.getAction() == Action.NEW)) {
      return repeated ? Reason.NONE : Reason.TRADING_DAY_ARCHIVED;
    }
    return undated && mightConcernArchivedId(request, /* outdated= */ false)
        ? Reason.TRADING_DAY_REQUIRED
        : Reason.NONE;
  }

  /** A cancel or replace that carries an archived day may mean an order of that day. */
  private boolean mightConcernArchivedId(OrderRequest request, boolean outdated) {
    HistoryDays days = history.getDays();
    return days.mightHaveArchivedId(request, request.getClientOrderId())
        || (outdated
            && request.hasOriginalId()
            && days.mightHaveArchivedId(request, request.getOriginalClientOrderId()));
  }

  /** Call when the shard's time falls back to {@code timeUs}, which follows the day's open. */
  void limitOpenTime(long timeUs) {
    openTimeUs = Math.min(openTimeUs, timeUs);
  }

  /** Call before {@code request} uses its own ID or uses up its original ID. */
  void trackIdReuse(OrderRequest request) {
    // Any other request uses an ID only if neither a retained nor an archived day had it.
    if (request.isDatedByCaller()
        || request.isDatedByTransactTime()
        || (firstRetainedDay > 0
            && request.hasOriginalId()
            && history
                .getDays()
                .mightHaveArchivedId(request, request.getOriginalClientOrderId()))) {
      idReuseDays.addReuse(request.getFirm(), openDay);
    }
  }

  IdReuseDays getIdReuseDays() {
    return idReuseDays;
  }

  /** Call when a log entry answers {@code request} from the history, as {@code lookup} found it. */
  void recordUsedIdRejection(OrderRequest request, Lookup lookup) {
    if (isUsedIdRejection(request, lookup)) {
      recordRejection(request, requests.getFoundDay());
    }
  }

  /** Call when {@code request} uses its own ID up, which its retries will find as a rejection. */
  void recordUsedUpOwnId(OrderRequest request) {
    if (isTimedChange(request)
        || (hasVersion6Rules
            && !request.isDatedByCaller()
            && mayBeOfEarlierDay(request, openDay)
            && mightConcernIdBefore(openDay, request))) {
      recordRejection(request, openDay);
    }
  }

  /**
   * Returns whether {@code lookup} found a closed day's rejection of a cancel or replace that the
   * day is not known to have given. The request may then be a new one from a clock that is behind.
   */
  boolean isUnrecordedChangeRejection(OrderRequest request, Lookup lookup) {
    return isRejectedTimedChange(request, lookup)
        && requests.getFoundDay() < openDay
        && usedIdRejections.findRecordedDay(request, requests.getFoundDay())
            == RejectionTable.NOT_REJECTED;
  }

  /** Call when a log entry answers {@code request} from the history, as {@code lookup} found it. */
  void recordChangeRejection(OrderRequest request, Lookup lookup) {
    if (isRejectedTimedChange(request, lookup) && requests.getFoundDay() == openDay) {
      recordRejection(request, openDay);
    }
  }

  private boolean isRejectedTimedChange(OrderRequest request, Lookup lookup) {
    return lookup == Lookup.FOUND && isTimedChange(request) && !isFirstResult(lookup);
  }

  private boolean isTimedChange(OrderRequest request) {
    return hasVersion6Rules && request.isDatedByTransactTime() && request.hasOriginalId();
  }

  private void recordRejection(OrderRequest request, int day) {
    int recordedDay = usedIdRejections.findRecordedDay(request, day);
    if (recordedDay == RejectionTable.NOT_REJECTED
        ? usedIdRejections.hasCapacity(request.getFirm())
        : getRequestDay(request) < recordedDay) {
      usedIdRejections.addRequest(request, day, getRequestDay(request));
    }
  }

  /**
   * Returns whether {@code lookup} found a rejection that a retry would not get once an earlier day
   * is archived, unless {@link #recordUsedIdRejection} records it now.
   */
  boolean needsRejectionRecord(OrderRequest request, Lookup lookup) {
    if (!isUsedIdRejection(request, lookup)) {
      return false;
    }
    // A request that names an archived day is refused whatever its ID, unless the use is as old.
    return (request.isDatedByCaller()
            ? getRequestDay(request) < requests.getFoundSendDay()
            : mightConcernIdBefore(requests.getFoundDay(), request))
        && !isRecordedThroughRequestDay(request);
  }

  private boolean mightConcernIdBefore(int day, OrderRequest request) {
    HistoryDays days = history.getDays();
    return days.mightHaveIdBefore(day, request, request.getClientOrderId())
        || (request.hasOriginalId()
            && getRequestDay(request) < day
            && days.mightHaveIdBefore(day, request, request.getOriginalClientOrderId()));
  }

  /** As {@link #needsRejectionRecord}, if there is no capacity for that record. */
  boolean isRejectionUnrecordable(OrderRequest request, Lookup lookup) {
    return needsRejectionRecord(request, lookup)
        && !usedIdRejections.hasCapacity(request.getFirm())
        && usedIdRejections.findRecordedDay(request, requests.getFoundDay())
            == RejectionTable.NOT_REJECTED;
  }

  private boolean isUsedIdRejection(OrderRequest request, Lookup lookup) {
    return lookup == Lookup.FOUND
        && !isFirstResult(lookup)
        && mayBeOfEarlierDay(request, requests.getFoundDay());
  }

  /** Returns whether a day before {@code day} may have decided an attempt of {@code request}. */
  private boolean mayBeOfEarlierDay(OrderRequest request, int day) {
    return (request.isDatedByCaller() || request.isDatedByTransactTime())
        ? hasVersion6Rules && getRequestDay(request) < day
        : day > 1;
  }

  private boolean isRecordedThroughRequestDay(OrderRequest request) {
    int recordedDay = usedIdRejections.findRecordedDay(request, requests.getFoundDay());
    return recordedDay != RejectionTable.NOT_REJECTED && recordedDay <= getRequestDay(request);
  }

  /**
   * The day that a request carries selects the use of its ID. So an archived day before that of the
   * rejected request may have executed an equal one.
   */
  private boolean hasUsedIdRejection(OrderRequest request) {
    int recordedDay = usedIdRejections.findRecordedDay(request, requests.getFoundDay());
    return recordedDay != RejectionTable.NOT_REJECTED
        && getRequestDay(request) >= Math.min(recordedDay, firstRetainedDay);
  }

  private int getRequestDay(OrderRequest request) {
    return request.isDatedByTransactTime()
        ? history.getDays().getRequestDay(request)
        : Math.max(1, request.getTradingDay());
  }

  RejectionTable getUsedIdRejections() {
    return usedIdRejections;
  }

  IdRejections getIdRejections() {
    return idRejections;
  }

  RejectionTable getPrematureRequests() {
    return prematureRequests;
  }

  boolean mayRepeatEarlierDay(OrderRequest request, Lookup lookup, Reason archiveError) {
    return request.getDaySource() != DaySource.CALLER
        && (isFirstResult(lookup) || archiveError != Reason.NONE);
  }

  /** Returns whether the day of {@code rejection}, or a later one, is archived. */
  boolean mayHaveArchivedReuse(ReferenceRejection rejection) {
    return !hasVersion6Rules || rejection.tradingDay() < firstRetainedDay;
  }

  boolean isFirstResult(Lookup lookup) {
    // These two rejections show another request under the ID, and nothing about this one.
    return lookup == Lookup.FOUND
        && requests.getFoundReason() != Reason.DUPLICATE_CLIENT_ORDER_ID
        && requests.getFoundReason() != Reason.CANCELLED_BEFORE_ARRIVAL;
  }

  /** Returns whether a request of {@code day} could outlive the archiving of its own result. */
  boolean isFuture(int day) {
    return day > openDay;
  }

  /**
   * Seals through {@code throughEpoch} as far as the window allows, and the rest with the seals
   * that advance the window. Only those carry the schedule that says where a day closes. Returns
   * false as {@link #sealEpochs} does.
   */
  boolean requireSeal(long throughEpoch) {
    requiredSealEpoch = Math.max(requiredSealEpoch, throughEpoch);
    return sealEpochs(requiredSealEpoch, 0);
  }

  /**
   * Seals and settles through {@code settledEpoch}, however many windows ahead that is. At most one
   * day may close on the way, which {@code announced} must name. Returns false as {@link
   * #sealEpochs} does.
   */
  boolean catchUp(long settledEpoch, DaySchedule announced) {
    do {
      if (!applySeal(settledEpoch, Math.min(settledEpoch, epochs.getSealedEpoch()), announced)) {
        return false;
      }
    } while (epochs.getSettledEpoch() < settledEpoch);
    return true;
  }

  public DaySchedule getSchedule() {
    return schedule;
  }

  long getRequiredSealEpoch() {
    return requiredSealEpoch;
  }

  void setRequiredSealEpoch(long epoch) {
    requiredSealEpoch = epoch;
  }

  /** Adopts {@code announced} and then seals; returns false as {@link #sealEpochs} does. */
  boolean applySeal(long throughEpoch, long settledEpoch, DaySchedule announced) {
    schedule = schedule.selectLater(announced);
    if (!sealEpochs(Math.max(throughEpoch, requiredSealEpoch), settledEpoch)) {
      return false;
    }
    if (schedule.archivedDay() > 0) {
      if (schedule.archivedDay() >= firstRetainedDay) {
        prematureRequests.removeArchivedRequests(schedule.archivedDay());
        usedIdRejections.removeArchivedRequests(schedule.archivedDay());
        idRejections.removeArchivedRejections(schedule.archivedDay());
      }
      firstRetainedDay = schedule.archivedDay() + 1;
      if (schedule.archivedDay() > history.getDays().getArchivedDay()) {
        history.getDays().listCloses().stream()
            .filter(close -> close.closingDay() <= schedule.archivedDay())
            .forEach(epochs::archiveDay);
      }
      history.getDays().archiveThrough(schedule.archivedDay());
    }
    return true;
  }

  /**
   * Seals as {@link ShardEpochs#sealEpochs} does, and closes the day if that seals its last epoch.
   *
   * @return false if orders are still expiring; the entry must be suspended and the call repeated
   */
  boolean sealEpochs(long throughEpoch, long settledEpoch) {
    long closeEpoch = schedule.closeEpoch();
    if (schedule.closingDay() >= openDay
        && Math.max(throughEpoch, epochs.getSealedEpoch()) >= closeEpoch) {
      sealWithinDay(closeEpoch - 1, settledEpoch);
      if (closeEpoch <= epochs.getSettledEpoch() + ShardEpochs.MAX_LAG_EPOCHS && !closeDay()) {
        return false;
      }
    }
    sealWithinDay(throughEpoch, settledEpoch);
    return true;
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    ByteWriter state = new ByteWriter();
    schedule.writeTo(state);
    state.writeVarLong(openTimeUs);
    state.writeVarInt(openDay);
    state.writeVarInt(firstRetainedDay);
    return writer -> writer.writeBytes(state);
  }

  void restoreState(ByteReader reader) {
    schedule = DaySchedule.readFrom(reader);
    openTimeUs = reader.readVarLong();
    openDay = reader.readVarInt();
    firstRetainedDay = reader.readVarInt();
  }

  /** Reads the state of releases through 0.3.0. */
  void restoreLegacyState(ByteReader reader) {
    schedule = DaySchedule.readFrom(reader);
    openDay = reader.readVarInt();
    if (openDay == FORMAT_WITH_OPEN_TIMES) {
      openTimeUs = reader.readVarLong();
      // The time at which every shard had opened the day.
      reader.readVarLong();
      openDay = reader.readVarInt();
    } else if (openDay > 1) {
      // The time of the snapshot is the earliest known one that follows the open.
      openTimeUs = history.getTimeUs();
    }
    firstRetainedDay = reader.readVarInt();
  }

  private boolean closeDay() {
    if (canceller.cancelOrders(_ -> true, CancelCause.DAY_CLOSED) == BulkCanceller.SUSPENDED) {
      return false;
    }
    closeListener.accept(schedule.closingDay());
    history.getDays().endDay(schedule.closingDay(), schedule.closeEpoch());
    openDay = schedule.closingDay() + 1;
    openTimeUs = history.getTimeUs();
    return true;
  }

  private void sealWithinDay(long throughEpoch, long settledEpoch) {
    epochs.sealEpochs(throughEpoch, settledEpoch);
    history.setEpoch(epochs.getOpenEpoch());
  }
}
