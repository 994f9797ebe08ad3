package com.rivanne.orderfields;

import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * The terms of a new order or a replace. Each is a column of order files, a member of the HTTP
 * API's requests and an option of {@code order submit} and {@code order replace}.
 */
public enum OrderTerm {
  SIDE(Side.class, "SIDE", ""),
  TYPE(OrderType.class, "TYPE", "The default is limit."),
  TIME_IN_FORCE(TimeInForce.class, "TIF", "The default is day, or ioc for a market order."),
  PRICE(BigDecimal.class, "PRICE", "The price of a limit order."),
  QUANTITY(BigDecimal.class, "N", "The order's total quantity, earlier fills included."),
  POST_ONLY(Boolean.class, "BOOLEAN", "Reject the order if it would trade at once."),
  SELF_TRADE_PREVENTION(SelfTradePrevention.class, "MODE", "The default is none.");

  private final String fieldName = name().toLowerCase(Locale.ROOT);
  private final Class<?> valueType;
  private final String valueLabel;
  private final String description;

  OrderTerm(Class<?> valueType, String valueLabel, String description) {
    this.valueType = valueType;
    this.valueLabel = valueLabel;
    this.description = description;
  }

  /** Returns the name of the column or member, such as {@code time_in_force}. */
  public String getFieldName() {
    return fieldName;
  }

  public Class<?> getValueType() {
    return valueType;
  }

  /** Returns the placeholder of the value in a usage message. */
  public String getValueLabel() {
    return valueLabel;
  }

  public boolean isRequired() {
    return this == SIDE || this == QUANTITY;
  }

  /** Returns the help text, which lists the constants of an enum. */
  public String getDescription() {
    if (!valueType.isEnum()) {
      return description;
    }
    return Arrays.stream(valueType.getEnumConstants())
        .map(constant -> constant.toString().toLowerCase(Locale.ROOT))
        .collect(Collectors.joining(", ", "One of ", ". " + description))
        .strip();
  }
}
