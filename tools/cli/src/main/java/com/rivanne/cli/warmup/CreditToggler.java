package com.rivanne.cli.warmup;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.CreditLimits;
import com.rivanne.cluster.control.ShardCommand.SetCreditLimits;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.FirmSet;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Sets and lifts credit limits during a warm-up. Otherwise the first real limit would discard the
 * compiled order path of every shard. Few firms get one, so that the compiler still favors orders
 * without a limit.
 */
final class CreditToggler {
  private static final int STEPS_PER_CHANGE = 15;

  private final VenueControls venue;
  private final int firmCount;
  private final int shardCount;
  private CompletableFuture<?> change = CompletableFuture.completedFuture(null);
  private int stepCount;

  CreditToggler(OperatorSession session, Duration timeout) {
    venue = new VenueControls(session, timeout);
    firmCount = session.getConfig().firmCount();
    shardCount = session.getConfig().getShardCount();
  }

  /** Call ten times a second. A command that fails only leaves some code uncompiled. */
  void runStep() {
    if (++stepCount % STEPS_PER_CHANGE != 0 || !change.isDone()) {
      return;
    }
    if (stepCount / STEPS_PER_CHANGE % 2 == 0) {
      change = setLimits(ClusterConfig.ALL_FIRMS, 0, 0);
      return;
    }
    // The orders of the last two groups are rejected, and wait for a count.
    int groupSize = Math.max(1, firmCount / 2000);
    change =
        setLimits(FirmSet.ofRange(1, Math.max(1, firmCount / 10)), CreditLimits.MAX_LIMIT, 0)
            .thenCompose(_ -> setLimits(FirmSet.ofRange(1, 2 * groupSize), 1, 0))
            .thenCompose(_ -> setLimits(FirmSet.ofRange(1, groupSize), CreditLimits.MAX_LIMIT, 1));
  }

  private CompletableFuture<?> setLimits(FirmSet firms, long limit, long shardCap) {
    return venue.submitCommand(new SetCreditLimits(firms, limit, limit, shardCap, shardCount));
  }
}
