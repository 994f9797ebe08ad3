package com.rivanne.replication;

/**
 * How replication schedules the groups of one {@link StateMachineFactory}.
 *
 * @param applyBudgetFactor multiplies the log bytes that a replica may apply in one loop iteration
 * @param followersServeClients whether clients wait for followers, which then apply as promptly as
 *     a leader
 * @param connectivityDelayMs how long a follower's connectivity must exceed the leader's before it
 *     takes over. It must exceed the skew with which the replicas notice the same failure.
 */
public record GroupPolicy(
    int applyBudgetFactor, boolean followersServeClients, int connectivityDelayMs) {
  public static final GroupPolicy DEFAULT = new GroupPolicy(1, false, 400);
}
