package com.rivanne.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.cluster.EpochHash;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.NetChange;
import java.math.BigInteger;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class NetsEncodingTest {
  @Provide
  Arbitrary<BigInteger> generateAmounts() {
    return Arbitraries.integers()
        .between(0, 127)
        .map(BigInteger.ONE::shiftLeft)
        .flatMap(
            bound ->
                Arbitraries.bigIntegers().between(bound.negate(), bound.subtract(BigInteger.ONE)));
  }

  @Property(seed = "1")
  void shouldRoundTripEvery128BitAmount(@ForAll("generateAmounts") BigInteger amount) {
    ByteWriter rows = new ByteWriter();
    NetsWriter.writeGroupHeader(rows, 7, amount.shiftRight(64).longValue(), amount.longValue(), 0);

    NetsReader reader = new NetsReader().wrap(rows.toByteArray());

    assertThat(reader.nextFirm()).isTrue();
    assertThat(reader.getChange()).isEqualTo(amount);
    assertThat(reader.nextFirm()).isFalse();
  }

  @Property(seed = "2")
  void shouldCarryLikeBigInteger(
      @ForAll int leftHigh, @ForAll long leftLow, @ForAll int rightHigh, @ForAll long rightLow) {
    long sumHigh = Int128.addHigh(leftHigh, leftLow, rightHigh, rightLow);

    assertThat(NetChange.joinHalves(sumHigh, leftLow + rightLow))
        .isEqualTo(
            NetChange.joinHalves(leftHigh, leftLow).add(NetChange.joinHalves(rightHigh, rightLow)));
  }

  @Test
  void shouldRefuseGroupThatExceedsItsRows() {
    ByteWriter rows = new ByteWriter();
    NetsWriter.writeGroupHeader(rows, 7, 0, 1, 3);

    assertThatThrownBy(new NetsReader().wrap(rows.toByteArray())::nextFirm)
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void shouldRoundTripEveryMessage() {
    EpochHash hash = new EpochHash(1, -2, 3, -4);
    EpochSummary summary = new EpochSummary(hash, List.of(new FillRange(3, 10, 2, -5, 1)));
    List<EpochSlice> slices =
        List.of(new EpochSlice(4, new byte[0], summary), new EpochSlice(6, new byte[] {1}, null));
    for (LedgerMessage message :
        List.of(
            new NetsRequest(
                1, new NetsPosition(4, 9), Long.MAX_VALUE, FirmSet.of(2, 9), 8, 7, true),
            new NetsPage(2, slices, new NetsPosition(6, 2), 11),
            new SettledEpochRequest(3),
            new SettledEpochResponse(4, false, -1, 11, hash))) {
      ByteWriter frame = new ByteWriter();
      frame.writeByte(LedgerMessage.VERSION);
      message.writeTo(frame);

      assertThat(LedgerMessage.readFrom(new ByteReader(frame.toByteArray())))
          .usingRecursiveComparison()
          .isEqualTo(message);
    }
  }

  @Test
  void shouldRefuseOtherProtocolVersion() {
    assertThatThrownBy(() -> LedgerMessage.readFrom(new ByteReader(new byte[] {9, 3, 1})))
        .hasMessage("ledger protocol version is 9, expected 1");
  }
}
