package com.rivanne.operator.control;

import com.rivanne.operator.OperatorException;

/** A shard has rejected a request, and would reject its repeat too. */
final class CommandRejectedException extends OperatorException {
  private static final long serialVersionUID = 1;

  CommandRejectedException(int shard, String reason) {
    super("shard " + shard + " rejected the request: " + reason);
  }
}
