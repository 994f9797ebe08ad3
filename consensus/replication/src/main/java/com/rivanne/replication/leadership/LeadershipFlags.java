package com.rivanne.replication.leadership;

import com.rivanne.replication.delay.SlowNodeDetector;

/** The inputs of {@link LeadershipPolicy} that hold for every replica of a node. Thread-safe. */
public final class LeadershipFlags {
  private final SlowNodeDetector slowNodeDetector;
  private volatile boolean leadersBalanced;
  private volatile boolean avoidingLeadership;

  public LeadershipFlags(int loopCount) {
    slowNodeDetector = new SlowNodeDetector(loopCount);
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
