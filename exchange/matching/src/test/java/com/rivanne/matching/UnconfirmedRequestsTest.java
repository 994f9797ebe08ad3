package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.numberRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ExtensionField;
import com.rivanne.protocol.OrderRequest;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnconfirmedRequestsTest {
  private UnconfirmedRequests requests = new UnconfirmedRequests();

  @Test
  void shouldKeepEveryRequestAndSpareOtherFirmsBeyondTheLimit() {
    int count = 2 * UnconfirmedRequests.MAX_WEIGHT;
    OrderRequest other = createOrder(1).setFirm(2).setExtensionValue(ExtensionField.SESSION_KEY, 2);
    requests.addRequest(other);
    IntStream.rangeClosed(1, count).forEach(number -> requests.addRequest(createOrder(number)));
    requests.endDay();
    ByteWriter snapshot = restartFromSnapshot();

    assertThat(snapshot.getLength()).isLessThan(16 * UnconfirmedRequests.MAX_WEIGHT);
    assertThat(IntStream.rangeClosed(1, count))
        .allMatch(number -> requests.mightRepeatClosedDay(createOrder(number)));
    assertThat(requests.mightRepeatClosedDay(other)).isTrue();
    requests.applyConfirmations(other.setExtensionValue(ExtensionField.CONFIRMED_NUMBER, 2));
    assertThat(requests.mightRepeatClosedDay(other)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {70_000, 2 * UnconfirmedRequests.MAX_WEIGHT})
  void shouldForgetABasketOfAnySizeOnceItIsConfirmed(int count) {
    IntStream.rangeClosed(1, count).forEach(number -> requests.addRequest(createOrder(number)));
    requests.endDay();
    assertThat(requests.mightRepeatClosedDay(createOrder(1))).isTrue();
    assertThat(requests.mightRepeatClosedDay(createOrder(1).setFirm(1025))).isFalse();

    requests.applyConfirmations(
        createOrder(1).setExtensionValue(ExtensionField.CONFIRMED_NUMBER, count + 1));

    assertThat(IntStream.rangeClosed(1, 1000))
        .noneMatch(number -> requests.mightRepeatClosedDay(createOrder(number)));
  }

  @Test
  void shouldKeepEveryRequestOfManyShortQueuesBeyondTheLimit() {
    int count = UnconfirmedRequests.MAX_WEIGHT / 8;
    IntStream.rangeClosed(1, count)
        .forEach(
            number ->
                requests.addRequest(
                    createOrder(number).setExtensionValue(ExtensionField.SESSION_KEY, number)));
    requests.endDay();

    assertThat(IntStream.rangeClosed(1, count))
        .allMatch(number -> requests.mightRepeatClosedDay(createOrder(number)));
  }

  @Test
  void shouldKeepARefusalUntilTheCloseAfterItsConfirmedResult() {
    requests.addRefusal(createOrder(1));
    restartFromSnapshot();

    assertThat(requests.mightRepeatClosedDay(createOrder(1))).isTrue();
    assertThat(requests.mightRepeatClosedDay(createOrder(1).setQuantity(2))).isFalse();
    requests.endDay();
    assertThat(requests.mightRepeatClosedDay(createOrder(1))).isTrue();
    requests.addRequest(createOrder(1));
    restartFromSnapshot();
    requests.endDay();
    assertThat(requests.mightRepeatClosedDay(createOrder(1))).isTrue();
    requests.applyConfirmations(
        createOrder(2).setExtensionValue(ExtensionField.CONFIRMED_NUMBER, 2));
    assertThat(requests.mightRepeatClosedDay(createOrder(1))).isFalse();
  }

  private ByteWriter restartFromSnapshot() {
    ByteWriter snapshot = new ByteWriter();
    requests.captureState().accept(snapshot);
    requests = new UnconfirmedRequests();
    requests.restoreState(new ByteReader(snapshot.toByteArray()));
    return snapshot;
  }

  private static OrderRequest createOrder(int number) {
    return numberRequest(createBuy(Integer.toString(number), 1, 100), number, 0);
  }
}
