package com.rivanne.orderfields;

import java.math.BigDecimal;

/**
 * The fields of one request in the syntax of a front end. A getter throws that front end's own
 * exception if the field is malformed or missing.
 */
public interface FieldSource {
  boolean hasField(String name);

  BigDecimal getDecimal(String name);

  /** Returns a number that is meant to be whole, without checking that it is. */
  default BigDecimal getCount(String name) {
    return getDecimal(name);
  }

  /** Returns false for an absent field. */
  boolean getFlag(String name);

  <E extends Enum<E>> E getEnum(String name, Class<E> type);

  String getClientOrderId(String name);

  /** Returns an exception whose message names the field and ends with {@code problem}. */
  RuntimeException createError(String name, String problem);
}
