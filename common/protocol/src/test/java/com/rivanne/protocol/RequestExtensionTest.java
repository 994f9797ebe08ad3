package com.rivanne.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.wire.MessageDecoder;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.protocol.wire.PackedRequests;
import java.util.HexFormat;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestExtensionTest {
  private static final long TIME_US = 1_800_000_000_123_000L;

  @Test
  void plainRequestTakesOneByteOfAttributes() {
    OrderRequest request = createRequest(Action.NEW).setTransactTimeUs(TIME_US);

    assertThat(encodeAttributes(request)).hasSize(12);
    assertThat(encodeAttributes(request.setTransactTimeUs(Timestamps.NONE))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 200})
  void everyTimeInForceCodeDiffersFromTheOptionsPrefix(int code) {
    OrderRequest request = createRequest(Action.NEW).setPostOnly(true).setTimeInForceCode(code);
    ByteReader reader = new ByteReader(encodeAttributes(request));

    OrderRequest decoded = new OrderRequest().readAttributes(reader.readByte(), reader);

    assertThat(decoded.getTimeInForceCode()).isEqualTo(code);
    assertThat(decoded.isPostOnly()).isTrue();
    assertThat(decoded.getOptions()).isZero();
    assertThat(reader.hasRemaining()).isFalse();
    assertThat(RequestTerms.hasSameTerms(request, copy(request).setTimeInForceCode(code + 1)))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messageCarriesTheExtension(boolean packed) {
    OrderRequest request =
        createRequest(Action.REPLACE)
            .setTradingDay(3, DaySource.TRANSACT_TIME)
            .setTransactTimeUs(TIME_US)
            .setExpectedOrderId(Long.MAX_VALUE)
            .setResolveOnly(true);
    OrderRequest target = new OrderRequest();

    assertThat(transmit(request, packed, target)).hasToString(request.toString());
    assertThat(target.getDaySource()).isEqualTo(DaySource.TRANSACT_TIME);
    assertThat(transmit(createRequest(Action.NEW), packed, target).hasExtension()).isFalse();
    assertThat(target.setResolveOnly(true).getTransactTimeUs()).isEqualTo(Timestamps.NONE);
    assertThat(transmit(request.setAction(Action.NEW), packed, target).getExpectedOrderId())
        .isEqualTo(OrderIds.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messageWithInvalidValueIsMalformed(boolean packed) {
    for (OrderRequest request :
        List.of(
            createRequest(Action.NEW).setTradingDay(1, DaySource.TRANSACT_TIME),
            createRequest(Action.NEW).setTransactTimeUs(-1),
            createRequest(Action.NEW).setTimeInForceCode(200),
            createRequest(Action.NEW).setExtensionValue(ExtensionField.TIME_IN_FORCE_EXCESS, 1))) {
      assertThatThrownBy(() -> transmit(request, packed, new OrderRequest()))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @ParameterizedTest
  @CsvSource({"unknown tag, 027f01", "repeated tag, 0400010001", "overrun, 010001", "cut, 040001"})
  void invalidExtensionIsMalformed(String cause, String hex) {
    ByteReader reader = new ByteReader(HexFormat.of().parseHex(hex));

    assertThatThrownBy(
            () ->
                ExtensionCodec.readOptions(ExtensionCodec.OPTIONS_FLAG, reader, new OrderRequest()),
            cause)
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void retryMayChangeOnlyMetadataAndOmitReferences() {
    OrderRequest cancel =
        createRequest(Action.CANCEL).setCancelSide(Side.BUY).setExpectedOrderId(7);
    assertRetry(cancel, retry -> retry.setTransactTimeUs(TIME_US).setResolveOnly(true));
    assertRetry(cancel, retry -> retry.setTradingDay(9));
    assertRetry(cancel, retry -> retry.setCancelSide(null).setExpectedOrderId(OrderIds.NONE));
    assertThat(RequestTerms.hasSameTerms(cancel, copy(cancel).setExpectedOrderId(8))).isFalse();
    assertThat(RequestTerms.hasSameTerms(cancel, copy(cancel).setCancelSide(Side.SELL))).isFalse();

    OrderRequest order = createRequest(Action.NEW).setTimeInForceCode(3);
    for (OrderRequest other :
        List.of(
            copy(order).setPrice(1),
            copy(order).setQuantity(1),
            copy(order).setSide(Side.SELL),
            copy(order).setAction(Action.REPLACE),
            copy(order).setSelfTradePrevention(SelfTradePrevention.CANCEL_BOTH),
            copy(order).setTimeInForceCode(4))) {
      assertThat(RequestTerms.hasSameTerms(order, other)).as("%s", other).isFalse();
      assertThat(RequestTerms.hashTerms(other)).isNotEqualTo(RequestTerms.hashTerms(order));
      assertThat(RequestTerms.formatTerms(other)).isNotEqualTo(RequestTerms.formatTerms(order));
    }
  }

  private static void assertRetry(OrderRequest request, UnaryOperator<OrderRequest> change) {
    OrderRequest retry = change.apply(copy(request));
    assertThat(RequestTerms.hasSameTerms(request, retry)).isTrue();
    assertThat(RequestTerms.hasSameTerms(retry, request)).isTrue();
    assertThat(RequestTerms.hashTerms(retry)).isEqualTo(RequestTerms.hashTerms(request));
    assertThat(RequestTerms.formatTerms(retry)).isEqualTo(RequestTerms.formatTerms(request));
  }

  private static OrderRequest createRequest(Action action) {
    OrderRequest request = new OrderRequest().setAction(action).setFirm(1);
    request.getClientOrderId().setText("own");
    request.getOriginalClientOrderId().setText("original");
    return request.setPrice(100).setQuantity(5).clearIgnoredFields();
  }

  private static OrderRequest copy(OrderRequest request) {
    return new OrderRequest().copyFrom(request);
  }

  private static byte[] encodeAttributes(OrderRequest request) {
    ByteWriter writer = new ByteWriter();
    request.writeAttributes(writer, 0);
    return writer.toByteArray();
  }

  private static OrderRequest transmit(OrderRequest request, boolean packed, OrderRequest target) {
    ByteWriter writer = new ByteWriter();
    if (packed) {
      writer.writeLong(PackedRequests.MESSAGE_HEADER);
      PackedRequests.writeRequest(writer, request, request.getTradingDay(), 1, false);
    } else {
      new MessageEncoder().writeRequest(writer, request, 1, false);
    }
    ByteReader frame = new ByteReader(writer.toByteArray());
    MessageDecoder decoder = new MessageDecoder();
    decoder.wrap(frame);
    decoder.readRequest(target);
    assertThat(frame.hasRemaining()).isFalse();
    return target;
  }
}
