package com.rivanne.client;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.rivanne.protocol.Action;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "clientOrderId",
        "action",
        "instrument",
        "side",
        "type",
        "timeInForce",
        "selfTradePrevention"
      })
  @SuppressWarnings("NullAway")
  void shouldNameARequiredComponentThatIsNull(String name) {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                new Request(
                    1,
                    name.equals("clientOrderId") ? null : "C-1",
                    name.equals("action") ? null : Action.CANCEL,
                    name.equals("instrument") ? null : "AAA",
                    name.equals("side") ? null : Side.BUY,
                    name.equals("type") ? null : OrderType.LIMIT,
                    name.equals("timeInForce") ? null : TimeInForce.DAY,
                    null,
                    0,
                    "A-1",
                    false,
                    name.equals("selfTradePrevention") ? null : SelfTradePrevention.NONE))
        .withMessageStartingWith(name + " is null");
  }
}
