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

class UnconfirmedRequestsTest {
  private UnconfirmedRequests requests = new UnconfirmedRequests();

  @Test
  void shouldKeepEveryRequestAndSpareOtherFirmsBeyondTheLimit() {
    int count = 2 * UnconfirmedRequests.MAX_WEIGHT;
    OrderRequest other = createOrder(1).setFirm(2).setExtensionValue(ExtensionField.SESSION_KEY, 2);
    requests.addRequest(other);
    IntStream.rangeClosed(1, count).forEach(number -> requests.addRequest(createOrder(number)));
    requests.endDay();
    ByteWriter snapshot = new ByteWriter();
    requests.captureState().accept(snapshot);
    requests = new UnconfirmedRequests();
    requests.restoreState(new ByteReader(snapshot.toByteArray()));

    assertThat(snapshot.getLength()).isLessThan(16 * UnconfirmedRequests.MAX_WEIGHT);
    assertThat(IntStream.rangeClosed(1, count))
        .allMatch(number -> requests.mightRepeatClosedDay(createOrder(number)));
    assertThat(requests.mightRepeatClosedDay(other)).isTrue();
    requests.applyConfirmations(other.setExtensionValue(ExtensionField.CONFIRMED_NUMBER, 2));
    assertThat(requests.mightRepeatClosedDay(other)).isFalse();
  }

  private static OrderRequest createOrder(int number) {
    return numberRequest(createBuy(Integer.toString(number), 1, 100), number, 0);
  }
}
