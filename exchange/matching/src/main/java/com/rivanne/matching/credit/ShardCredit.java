package com.rivanne.matching.credit;

import static com.rivanne.cluster.credit.ExposureRows.GROSS;
import static com.rivanne.cluster.credit.ExposureRows.NET;

import com.rivanne.cluster.control.CreditLimits;
import com.rivanne.cluster.credit.CreditCount;
import com.rivanne.cluster.credit.ExposureReport;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.FirmExposure;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.settlement.ShardEpochs;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The firms' credit limits and exposures on one shard. {@link CreditCeilings} decides the orders.
 * Owned by the shard's event loop; changed only by log entries.
 */
public final class ShardCredit {
  private final ExposureTable table;
  private final TradedValues tradedValues;
  private final ReportChain chain = new ReportChain();
  private final LongSupplier clockUs;
  private CreditRules rules;

  /** {@code clockUs} returns the time of the entry that is being applied. */
  public ShardCredit(ShardEpochs epochs, LongSupplier clockUs) {
    this.clockUs = clockUs;
    tradedValues = new TradedValues(epochs);
    table = new ExposureTable(tradedValues);
    rules = new LegacyShardCredit(table, tradedValues, chain);
  }

  /**
   * Starts the rules of cluster version 6. The exposures are summed again, because a saturated one
   * was frozen, and have no headroom until the ledger has counted them.
   */
  public void enableVersion6(OpenOrders orders) {
    if (rules instanceof CreditCeilings) {
      return;
    }
    BitSet limitedFirms = table.listLimitedFirms();
    tradedValues.enableCarries();
    clearCounts();
    rules = new CreditCeilings(table, tradedValues, chain, clockUs);
    limitedFirms.stream().forEach(firm -> table.setLimited(firm, true));
    orders.addOrders(limitedFirms);
    limitedFirms.stream()
        .forEach(firm -> rules.changeLimits(firm, chain.limits, /* added= */ true));
  }

  public long estimateHeapBytes() {
    ExposureReport report = chain.report;
    return tradedValues.estimateHeapBytes()
        + table.estimateHeapBytes()
        + rules.estimateHeapBytes()
        + (report == null ? 0 : report.changes().length);
  }

  public ExposureTable getTable() {
    return table;
  }

  public TradedValues getTradedValues() {
    return tradedValues;
  }

  public CreditLimits getLimits() {
    return chain.limits;
  }

  /** Returns the answer to the latest count, or null if there was none since the last reset. */
  public @Nullable ExposureReport getReport() {
    return chain.report;
  }

  /** Returns the number of counts that have renewed the caps. */
  public long getRenewalCount() {
    return chain.renewalCount;
  }

  /**
   * Reads what the first {@code count} of {@code requests} will probably use into the CPU cache.
   */
  public void preloadRequests(OrderRequest[] requests, int count) {
    table.preloadRecords(requests, count);
  }

  public FirmExposure describeFirm(int firm) {
    tradedValues.addPendingFills();
    return table.isLimited(firm)
        ? new FirmExposure(
            table.getExposure(firm, GROSS),
            table.getExposure(firm, NET),
            table.getExposure(firm, NET + 1),
            chain.limits.maxGross().getValue(firm),
            chain.limits.maxNet().getValue(firm))
        : FirmExposure.UNLIMITED;
  }

  /**
   * Decides an order of a limited firm that adds a positive {@code value}. The caller must accept
   * it if the result is {@link Reason#NONE}.
   */
  public Reason admitIncrease(OrderRequest request, long value) {
    return rules.admitIncrease(request, value);
  }

  /** The resting orders of a shard. */
  public interface OpenOrders {
    /** Adds the orders of {@code firms} to their records. */
    void addOrders(BitSet firms);

    /** Takes the orders of {@code firms} out of their records. */
    void removeOrders(BitSet firms);
  }

  /** Applies {@code newLimits}, which differ from the current ones only for {@code firms}. */
  public void setLimits(CreditLimits newLimits, FirmSet firms, OpenOrders orders) {
    tradedValues.addPendingFills();
    CreditLimits previousLimits = chain.limits;
    chain.limits = newLimits;
    chain.limitsReported = false;
    BitSet changedFirms = CreditRules.toBitSet(firms);
    BitSet limitedFirms = CreditRules.toBitSet(newLimits.listLimitedFirms());
    BitSet liftedFirms = table.listLimitedFirms();
    liftedFirms.andNot(limitedFirms);
    orders.removeOrders(liftedFirms);
    for (int firm : liftedFirms.stream().toArray()) {
      table.setLimited(firm, false);
      rules.removeFirm(firm);
    }
    if (newLimits.isEmpty()) {
      clearCounts();
      return;
    }
    changedFirms.and(limitedFirms);
    BitSet addedFirms = (BitSet) changedFirms.clone();
    addedFirms.andNot(table.listLimitedFirms());
    addedFirms.stream().forEach(firm -> table.setLimited(firm, true));
    orders.addOrders(addedFirms);
    changedFirms.stream()
        .forEach(firm -> rules.changeLimits(firm, previousLimits, addedFirms.get(firm)));
  }

  /** Sets every exposure to zero. No limited firm may have an open order. */
  public void startDay() {
    BitSet limitedFirms = table.listLimitedFirms();
    tradedValues.clearValues();
    clearCounts();
    for (int firm : limitedFirms.stream().toArray()) {
      table.setLimited(firm, true);
      rules.startDay(firm);
    }
  }

  /** Applies a count that has at most one receipt. A repeat of the latest count has no effect. */
  public void applyCount(CreditCount count, int tradingDay) {
    if (!(rules instanceof CreditCeilings ceilings)) {
      throw new MalformedDataException("count " + count.id() + " needs cluster version 6");
    }
    ceilings.applyCount(count, tradingDay);
  }

  /** Applies the body of a count of cluster version 5, and returns the digest of its report. */
  public long applyLegacyCount(ByteReader entry, int tradingDay) {
    if (!(rules instanceof LegacyShardCredit legacy)) {
      throw new MalformedDataException("a count of cluster version 5 follows a later version");
    }
    legacy.applyCount(LegacyCreditCount.readFrom(entry), tradingDay);
    return Objects.requireNonNull(chain.report).digest();
  }

  /** Returns an encoder of the current state that any thread may run. */
  public Consumer<ByteWriter> captureState() {
    Consumer<ByteWriter> records = table.captureState();
    ByteWriter state = new ByteWriter();
    chain.writeTo(state);
    rules.writeTo(state);
    return records.andThen(writer -> writer.writeBytes(state));
  }

  public void restoreState(ByteReader reader) {
    table.restoreState(reader);
    chain.restoreState(reader);
    rules.restoreState(reader);
  }

  private void clearCounts() {
    table.removeAllRecords();
    rules.removeAllFirms();
    chain.clearReport();
  }
}
