package com.rivanne.operator.statement;

import com.rivanne.cluster.history.Fill;
import com.rivanne.operator.read.HistorySource;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.Timestamps;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One firm's side of a fill, which does not name the counterparty. A trade of a firm with itself
 * has two legs.
 *
 * @param sequence the number of the fill within its instrument, or 0 for shares that a split moves
 *     at price 0
 * @param quantity negative for the bust of the fill, which has its own epoch and time
 * @param time null for a fill from before cluster version 2
 */
public record FillLeg(
    long epoch,
    String instrument,
    long sequence,
    String clientOrderId,
    Side side,
    BigDecimal price,
    long quantity,
    @Nullable Instant time) {
  private static final List<Side> SIDES = List.of(Side.BUY, Side.SELL);

  /** Passes each side of {@code fill} that belongs to {@code firm} to {@code consumer}. */
  public static void extractLegs(
      Fill fill, int firm, HistorySource source, Consumer<FillLeg> consumer) {
    for (Side side : SIDES) {
      if (fill.getFirm(side) == firm) {
        consumer.accept(
            new FillLeg(
                fill.getEpoch(),
                source.getAssetName(fill.getInstrumentId()),
                fill.getFillSequence(),
                fill.getClientOrderId(side).toString(),
                side,
                Prices.toDecimal(fill.getPrice()),
                fill.getBust() == null ? fill.getQuantity() : -fill.getQuantity(),
                Timestamps.toInstant(fill.getTimeUs())));
      }
    }
  }

  public boolean isSplit() {
    return sequence == 0;
  }

  public boolean isBust() {
    return quantity < 0;
  }

  public long getPositionChange() {
    return side == Side.BUY ? quantity : -quantity;
  }

  public BigDecimal getCashChange() {
    return price.multiply(BigDecimal.valueOf(-getPositionChange()));
  }
}
