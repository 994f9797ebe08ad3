package com.rivanne.node.control;

import com.rivanne.cluster.control.ControlResponse.Rejection;
import com.rivanne.cluster.control.CreditLimits;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.control.ShardControls;
import com.rivanne.codec.ByteWriter;
import com.rivanne.transport.Connection;
import org.jspecify.annotations.Nullable;

/** Bounds the firms' controls and credit limits, all of which a shard sends in one frame. */
final class FirmControlBudget {
  // The other half is for the instruments. 40,000 firms fit, even if all their values differ.
  private static final int MAX_BYTES = Connection.MAX_FRAME_BYTES / 2;

  private FirmControlBudget() {}

  /** Returns null unless {@code command} would make the values grow beyond the budget. */
  static @Nullable Rejection checkCommand(
      ShardCommand command, ShardControls controls, CreditLimits limits) {
    int byteCount =
        switch (command) {
          case ShardCommand.SetFirmControl change ->
              countBytes(controls.withFirmControl(change), limits);
          case ShardCommand.SetCreditLimits change ->
              countBytes(controls, limits.withCommand(change));
          default -> 0;
        };
    return byteCount <= MAX_BYTES || byteCount <= countBytes(controls, limits)
        ? null
        : new Rejection(
            "the firms' limits would take %d bytes, above the maximum of %d; give consecutive firms the same limits"
                .formatted(byteCount, MAX_BYTES));
  }

  private static int countBytes(ShardControls controls, CreditLimits limits) {
    ByteWriter encoded = new ByteWriter();
    controls.firmValues().forEach(values -> values.writeTo(encoded));
    limits.writeTo(encoded);
    return encoded.getLength();
  }
}
