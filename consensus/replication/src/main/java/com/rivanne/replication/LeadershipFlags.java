package com.rivanne.replication;

/** The inputs of {@link LeadershipPolicy} that hold for every replica of a node. Thread-safe. */
final class LeadershipFlags {
  private volatile boolean leadersBalanced;
  private volatile boolean avoidingLeadership;

  void setLeadersBalanced(boolean balanced) {
    leadersBalanced = balanced;
  }

  boolean areLeadersBalanced() {
    return leadersBalanced;
  }

  /** Lasts until the process ends. */
  void avoidLeadership() {
    avoidingLeadership = true;
  }

  boolean isAvoidingLeadership() {
    return avoidingLeadership;
  }
}
