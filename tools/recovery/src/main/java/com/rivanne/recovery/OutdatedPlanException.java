package com.rivanne.recovery;

import com.rivanne.operator.OperatorException;

/** A group has gained or lost its leader in a way that keeps a step from ever completing. */
final class OutdatedPlanException extends OperatorException {
  private static final long serialVersionUID = 1;

  OutdatedPlanException(String message) {
    super(message);
  }
}
