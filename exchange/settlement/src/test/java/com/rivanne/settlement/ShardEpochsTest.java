package com.rivanne.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.MatchedTrade;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardEpochsTest {
  private final ShardEpochs epochs = new ShardEpochs();

  @Test
  void shouldSettleATradeWithoutAnAggressorFromItsBuyerAndSeller() {
    MatchedTrade trade = new MatchedTrade().setTerms(3, 1, 100, 5);
    trade.getBuyer().setOrder(1, 1024, 0);
    trade.getSeller().setOrder(2, 2048, 0);
    ShardEpochs expected = new ShardEpochs();
    expected.addFill(3, 1, 2, 100, 5);
    ShardEpochs actual = new ShardEpochs();

    actual.addTrade(trade);

    assertThat(actual.getFillDigest()).isNotZero().isEqualTo(expected.getFillDigest());
  }

  @Test
  void shouldAssignFillsToFirstEpochOfSealedRange() {
    epochs.addFill(0, 1, 2, 100, 5);

    epochs.sealEpochs(20, 0);

    assertThat(epochs.getOpenEpoch()).isEqualTo(21);
    assertThat(epochs.findDelta(1).fillCount()).isEqualTo(1);
    assertThat(epochs.findDelta(20)).isNull();
  }

  @Test
  void shouldIgnoreRepeatedAndStaleSeals() {
    epochs.sealEpochs(5, 0);
    epochs.sealEpochs(6, 4);
    epochs.addFill(0, 1, 2, 100, 5);

    epochs.sealEpochs(6, 4);
    epochs.sealEpochs(3, 1);

    assertThat(epochs.getOpenEpoch()).isEqualTo(7);
    assertThat(epochs.getSettledEpoch()).isEqualTo(4);
    assertThat(epochs.findDelta(7)).isNull();
  }

  @Test
  void shouldCloseWindowAfter100EpochsAndReopenOnSettlement() {
    epochs.sealEpochs(99, 0);
    assertThat(epochs.isWindowFull()).isFalse();

    epochs.sealEpochs(Long.MAX_VALUE, 0);
    assertThat(epochs.getSealedEpoch()).isEqualTo(100);
    assertThat(epochs.isWindowFull()).isTrue();

    epochs.sealEpochs(100, 1);
    assertThat(epochs.isWindowFull()).isFalse();
  }

  @Test
  void shouldKeepDeltaUntilSettled() {
    epochs.addFill(0, 1, 2, 100, 5);
    epochs.sealEpochs(1, Long.MAX_VALUE);
    assertThat(epochs.findDelta(1)).isNotNull();

    epochs.sealEpochs(2, 1);
    assertThat(epochs.findDelta(1)).isNull();
  }

  @Test
  void shouldNotReuseTheFillsOfAnExportedOrCapturedDelta() {
    epochs.addFill(0, 1, 2, 100, 5);
    epochs.sealEpochs(1, 0);
    ShardDelta captured = epochs.captureSnapshot().unsettledDeltas().getFirst();
    epochs.addFill(0, 3, 4, 101, 6);
    epochs.sealEpochs(2, 0);
    ShardDelta exported = epochs.findDelta(2);

    for (int epoch = 3; epoch <= 10; epoch++) {
      epochs.addFill(7, 8, 9, 102, epoch);
      epochs.sealEpochs(epoch, epoch - 1);
    }

    assertThat(listFirstFill(captured)).containsExactly(0, 1, 2, 100, 5);
    assertThat(listFirstFill(exported)).containsExactly(0, 3, 4, 101, 6);
    assertThat(listFirstFill(epochs.findDelta(10))).containsExactly(7, 8, 9, 102, 10);
  }

  @Test
  void shouldReuseTheFillsOfADeltaOnlyAfterItsLastLeaseIsClosed() {
    epochs.addFill(0, 1, 2, 100, 5);
    epochs.sealEpochs(1, 0);
    DeltaLease openLease = epochs.leaseDelta(1);
    DeltaLease repeatedLease = epochs.leaseDelta(1);
    repeatedLease.close();
    repeatedLease.close();
    epochs.addFill(0, 3, 4, 101, 6);
    epochs.sealEpochs(2, 0);
    DeltaLease closedLease = epochs.leaseDelta(2);
    closedLease.close();

    for (int epoch = 3; epoch <= 10; epoch++) {
      epochs.addFill(7, 8, 9, 102, epoch);
      epochs.sealEpochs(epoch, epoch - 1);
    }

    assertThat(listFirstFill(openLease.getDelta())).containsExactly(0, 1, 2, 100, 5);
    assertThat(listFirstFill(closedLease.getDelta())).startsWith(7, 8, 9, 102);
    assertThat(epochs.leaseDelta(1)).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 100})
  void shouldReleaseTheBuffersOfSettledLargeEpochs(int laterFillCount) {
    for (int epoch = 1; epoch <= 10; epoch++) {
      fillAndSealEpoch(epoch <= 5 ? 100_000 : laterFillCount);
    }

    assertThat(epochs.estimateHeapBytes()).isLessThan(32 << 10);
  }

  @Test
  void shouldReuseBuffersWhileTheFillCountVariesByAFactorOfTwo() {
    Set<long[]> buffers = Collections.newSetFromMap(new IdentityHashMap<>());
    for (int epoch = 1; epoch <= 100; epoch++) {
      fillAndSealEpoch(epoch % 3 == 0 ? 10_000 : 5_000);
      try (DeltaLease lease = epochs.leaseDelta(epoch)) {
        buffers.add(lease.getDelta().fills());
      }
    }

    assertThat(buffers).hasSizeLessThan(10);
  }

  @Test
  void shouldCountOnlyUnsettledFillsAsCopiedBytes() {
    fillAndSealEpoch(1_000);
    fillAndSealEpoch(1_000);
    epochs.addFill(0, 1, 2, 100, 5);

    assertThat(epochs.estimateCopyBytes()).isEqualTo(1_001 * 16);
    assertThat(epochs.estimateHeapBytes()).isGreaterThan(2_000 * 16);
  }

  private void fillAndSealEpoch(int fillCount) {
    for (int fill = 0; fill < fillCount; fill++) {
      epochs.addFill(0, 1, 2, 100, 5);
    }
    epochs.sealEpochs(epochs.getOpenEpoch(), epochs.getSealedEpoch());
  }

  @Test
  void shouldKeepEveryPriceAndQuantityWithinTheLimits() {
    int epoch = 0;
    for (long price = Limits.MAX_PRICE; price > 0; price /= 2) {
      long quantity = Math.min(Limits.MAX_QUANTITY, Limits.MAX_NOTIONAL / price);
      epochs.addFill(65_533, 1_000_000, 999_999, price, quantity);
      epochs.sealEpochs(++epoch, 0);

      assertThat(listFirstFill(epochs.findDelta(epoch)))
          .containsExactly(65_533, 1_000_000, 999_999, price, quantity);
    }
  }

  private static long[] listFirstFill(ShardDelta delta) {
    return new long[] {
      FillWords.getInstrumentId(delta.fills(), 0),
      FillWords.getBuyFirm(delta.fills(), 0),
      FillWords.getSellFirm(delta.fills(), 0),
      FillWords.getPrice(delta.fills(), 0),
      FillWords.getQuantity(delta.fills(), 0)
    };
  }

  @Property(seed = "1", tries = 50)
  void shouldContinueIdenticallyFromSnapshot(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    ShardEpochs original = new ShardEpochs();
    ShardEpochs restored = new ShardEpochs();
    for (int step = 1; step <= 100; step++) {
      boolean sealing = random.nextInt(3) == 0;
      long throughEpoch = original.getSealedEpoch() + random.nextInt(3);
      long settledEpoch = throughEpoch - random.nextInt(10);
      for (ShardEpochs replica : List.of(original, restored)) {
        if (sealing) {
          replica.sealEpochs(throughEpoch, settledEpoch);
        } else {
          replica.addFill(step, step, step + 1, step, step);
        }
      }
      restored = ShardEpochs.readFrom(new ByteReader(encodeSnapshot(restored)));
      assertThat(encodeSnapshot(restored)).isEqualTo(encodeSnapshot(original));
    }
  }

  private static byte[] encodeSnapshot(ShardEpochs source) {
    ByteWriter writer = new ByteWriter();
    source.captureSnapshot().writeTo(writer);
    return writer.toByteArray();
  }
}
