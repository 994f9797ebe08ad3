package com.rivanne.node.control;

import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ShardControls;
import com.rivanne.cluster.control.ShardListing;
import com.rivanne.cluster.shard.ControlsNotice;
import com.rivanne.matching.CommandProcessor;
import com.rivanne.matching.ShardConfig;
import com.rivanne.transport.Connection;
import java.util.ArrayList;
import java.util.List;

/** Keeps the gateways' copies of the controls current during one leader's tenure. Loop-owned. */
public final class ControlsPublisher {
  private final CommandProcessor commands;
  private final List<Connection> connections = new ArrayList<>();
  private ControlsNotice notice;
  private long changeCount;

  /** {@code proposedConfig} is what the leader proposes if the shard has no configuration. */
  public ControlsPublisher(
      int shard, long tenure, CommandProcessor commands, ShardConfig proposedConfig) {
    this.commands = commands;
    ShardListing listing = commands.getListing();
    if (listing.firmCount() == 0) {
      listing =
          new ShardListing(
              shard, proposedConfig.firmCount(), proposedConfig.instruments(), Listing.EMPTY);
    }
    notice = ControlsNotice.of(tenure, listing, commands.getControls());
    changeCount = countChanges(commands);
  }

  public void addConnection(Connection connection) {
    connections.add(connection);
    notice.send(connection);
  }

  public void removeConnection(Connection connection) {
    connections.remove(connection);
  }

  public void publishChanges() {
    if (countChanges(commands) == changeCount) {
      return;
    }
    changeCount = countChanges(commands);
    ShardControls controls = commands.getControls();
    ControlsNotice current = ControlsNotice.of(notice.tenure(), commands.getListing(), controls);
    if (!current.equals(notice)) {
      notice = current;
      connections.forEach(notice::send);
    }
  }

  private static long countChanges(CommandProcessor commands) {
    return commands.getControls().revision() + commands.getChanges().getTickChangeCount();
  }
}
