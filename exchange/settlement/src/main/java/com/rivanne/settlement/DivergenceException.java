package com.rivanne.settlement;

/**
 * Committed states contradict each other, which no fault within the fault model can cause. It is
 * never caught: the node stops, so that nothing is settled twice, dropped or revised.
 */
public final class DivergenceException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DivergenceException(String message) {
    super(message);
  }
}
