package com.rivanne.raft;

import java.util.List;

/**
 * The nodes that should be a group's voters.
 *
 * @param revision orders the placements of a group; the highest one applies
 */
public record Placement(long revision, List<Integer> nodeIds) {
  public Placement {
    nodeIds = List.copyOf(nodeIds);
  }
}
