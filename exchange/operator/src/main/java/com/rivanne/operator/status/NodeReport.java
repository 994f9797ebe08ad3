package com.rivanne.operator.status;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.status.GroupStatus;
import com.rivanne.cluster.status.NodeStatus;
import com.rivanne.transport.Connection;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one status request.
 *
 * @param status null if the node did not answer
 * @param failure why it did not answer; empty if it did
 * @param missingShards the shards in which other nodes count it as a voter, but of which it has no
 *     replica
 */
public record NodeReport(
    NodeConfig node, @Nullable NodeStatus status, String failure, List<Integer> missingShards) {
  public NodeReport(NodeConfig node, @Nullable NodeStatus status, String failure) {
    this(node, status, failure, List.of());
  }

  /** A node's state as an operator sees it. */
  public enum State {
    UP,
    RECOVERING,
    DOWN;

    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public State getState() {
    if (status == null) {
      return State.DOWN;
    }
    return status.isUp() && missingShards.isEmpty() ? State.UP : State.RECOVERING;
  }

  /** Returns whether the node runs, but refuses this process because of its release. */
  public boolean hasIncompatibleRelease() {
    return status == null && failure.contains(Connection.INCOMPATIBLE_RELEASE);
  }

  public boolean isSlow() {
    return status != null && status.slow();
  }

  public List<GroupStatus> getGroups() {
    return status == null ? List.of() : status.groups();
  }

  public List<Integer> getUnreachableShards() {
    return status == null ? List.of() : status.unreachableShards();
  }
}
