package com.rivanne.settlement;

import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.cluster.recovery.SettlementPosition;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link FillTotals} of one shard at each epoch of a sealed range. Replicas report theirs to
 * the ledger leader, which extends its own by what a {@link SealQuorum} agrees on.
 */
public final class SealHistory {
  // Has the first epoch of the range and every later epoch with fills.
  private final NavigableMap<Long, FillTotals> totalsByEpoch;
  private long sealedEpoch;

  public SealHistory(NavigableMap<Long, FillTotals> totalsByEpoch, long sealedEpoch) {
    this.totalsByEpoch = totalsByEpoch;
    this.sealedEpoch = sealedEpoch;
  }

  /** Creates a history of the single epoch {@code epoch}. */
  public SealHistory(long epoch, FillTotals totals) {
    this(new TreeMap<>(Map.of(epoch, totals)), epoch);
  }

  public long getFirstEpoch() {
    return totalsByEpoch.firstKey();
  }

  public long getSealedEpoch() {
    return sealedEpoch;
  }

  /**
   * Checks that {@code report} agrees with this history wherever they overlap, and appends the
   * rest. The report must not start after this history's sealed epoch.
   *
   * @return the fill range of each appended epoch with fills
   * @throws DivergenceException if the two differ
   */
  public NavigableMap<Long, FillRange> mergeReport(int shard, SealHistory report) {
    if (report.getFirstEpoch() > sealedEpoch) {
      throw new MalformedDataException(
          "shard %d reports from epoch %d, expected at most %d"
              .formatted(shard, report.getFirstEpoch(), sealedEpoch));
    }
    checkAgreement(shard, report);
    report.checkAgreement(shard, this);
    NavigableMap<Long, FillRange> appendedRanges = new TreeMap<>();
    report
        .totalsByEpoch
        .tailMap(sealedEpoch, false)
        .forEach(
            (epoch, totals) -> {
              appendedRanges.put(epoch, getTotals(epoch).getRangeTo(shard, totals));
              totalsByEpoch.put(epoch, totals);
            });
    sealedEpoch = Math.max(sealedEpoch, report.sealedEpoch);
    return appendedRanges;
  }

  /** Appends {@code later}, which must start at this history's sealed epoch, without a check. */
  public void appendHistory(SealHistory later) {
    totalsByEpoch.putAll(later.totalsByEpoch.tailMap(sealedEpoch, false));
    sealedEpoch = later.sealedEpoch;
  }

  /** Returns the fills of {@code epoch}, or null if it or its predecessor is out of range. */
  public @Nullable FillRange findRange(int shard, long epoch) {
    FillTotals previous = findTotals(epoch - 1);
    FillTotals totals = findTotals(epoch);
    return previous == null || totals == null ? null : previous.getRangeTo(shard, totals);
  }

  @Nullable FillTotals findTotals(long epoch) {
    return epoch < getFirstEpoch() || epoch > sealedEpoch ? null : getTotals(epoch);
  }

  /** Forgets the epochs before {@code epoch}, which must be sealed. */
  public void discardBefore(long epoch) {
    if (epoch > getFirstEpoch()) {
      totalsByEpoch.put(epoch, getTotals(epoch));
      totalsByEpoch.headMap(epoch).clear();
    }
  }

  /** Returns the totals at the first epoch and at each later change. */
  List<SettlementPosition.Totals> listTotals(int shard) {
    List<SettlementPosition.Totals> listed = new ArrayList<>();
    totalsByEpoch.forEach((epoch, totals) -> listed.add(totals.toPositionTotals(shard, epoch)));
    return listed;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(totalsByEpoch.size());
    totalsByEpoch.forEach(
        (epoch, totals) -> {
          writer.writeVarLong(epoch);
          totals.writeTo(writer);
        });
    writer.writeVarLong(sealedEpoch);
  }

  public static SealHistory readFrom(ByteReader reader) {
    NavigableMap<Long, FillTotals> totalsByEpoch = new TreeMap<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      totalsByEpoch.put(reader.readVarLong(), FillTotals.readFrom(reader));
    }
    long sealedEpoch = reader.readVarLong();
    if (totalsByEpoch.isEmpty() || totalsByEpoch.lastKey() > sealedEpoch) {
      throw new MalformedDataException(
          "seal history has epochs " + totalsByEpoch.keySet() + " but ends at " + sealedEpoch);
    }
    return new SealHistory(totalsByEpoch, sealedEpoch);
  }

  private FillTotals getTotals(long epoch) {
    return Objects.requireNonNull(totalsByEpoch.floorEntry(epoch)).getValue();
  }

  private void checkAgreement(int shard, SealHistory other) {
    totalsByEpoch
        .subMap(other.getFirstEpoch(), true, other.sealedEpoch, true)
        .forEach(
            (epoch, totals) -> {
              if (!totals.equals(other.getTotals(epoch))) {
                throw new DivergenceException(
                    "shard %d has two histories through epoch %d: %s and %s"
                        .formatted(shard, epoch, totals, other.getTotals(epoch)));
              }
            });
  }
}
