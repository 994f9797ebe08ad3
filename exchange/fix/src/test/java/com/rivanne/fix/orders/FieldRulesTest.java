package com.rivanne.fix.orders;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.fix.message.Fields;
import com.rivanne.fix.message.InvalidFieldException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.Message;
import quickfix.field.Currency;
import quickfix.field.MsgType;
import quickfix.field.SettlCurrency;

class FieldRulesTest {
  private final FieldRules rules = new FieldRules("EUR");

  @ParameterizedTest
  @ValueSource(ints = {Currency.FIELD, SettlCurrency.FIELD})
  void shouldAcceptOnlyVenueCurrency(int tag) throws InvalidFieldException {
    Message order = Fields.createMessage(MsgType.ORDER_SINGLE);
    order.setString(tag, "EUR");
    rules.checkFields(order);

    order.setString(tag, "USD");

    assertThatThrownBy(() -> rules.checkFields(order))
        .hasMessageEndingWith("must be EUR or absent, found 'USD'");
  }
}
