package com.rivanne.replication.leadership;

import com.rivanne.replication.delay.SlowNodeDetector;
import java.util.function.BooleanSupplier;

/** The inputs of {@link LeadershipPolicy} that hold for every replica of a node. Thread-safe. */
public final class LeadershipFlags {
  private final SlowNodeDetector slowNodeDetector;
  private final BooleanSupplier readinessGetter;
  private volatile boolean caughtUp;
  private volatile boolean leadersBalanced;
  private volatile boolean avoidingLeadership;

  /** {@code readinessGetter} tells whether every replica of the node could lead now. */
  public LeadershipFlags(int loopCount, BooleanSupplier readinessGetter) {
    slowNodeDetector = new SlowNodeDetector(loopCount);
    this.readinessGetter = readinessGetter;
  }

  /** Returns whether the node has been ready at any call since its start. */
  public boolean hasCaughtUp() {
    if (!caughtUp && readinessGetter.getAsBoolean()) {
      caughtUp = true;
    }
    return caughtUp;
  }

  public SlowNodeDetector getSlowNodeDetector() {
    return slowNodeDetector;
  }

  public void setLeadersBalanced(boolean balanced) {
    leadersBalanced = balanced;
  }

  public boolean areLeadersBalanced() {
    return leadersBalanced;
  }

  /** Lasts until the process ends. */
  public void avoidLeadership() {
    avoidingLeadership = true;
  }

  public boolean isAvoidingLeadership() {
    return avoidingLeadership;
  }
}
