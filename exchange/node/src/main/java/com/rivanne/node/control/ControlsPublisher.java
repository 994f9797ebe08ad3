package com.rivanne.node.control;

import com.rivanne.cluster.control.ShardControls;
import com.rivanne.cluster.shard.ControlsNotice;
import com.rivanne.matching.CommandProcessor;
import com.rivanne.transport.Connection;
import java.util.ArrayList;
import java.util.List;

/** Keeps the gateways' copies of the controls current during one leader's tenure. Loop-owned. */
public final class ControlsPublisher {
  private final CommandProcessor commands;
  private final List<Connection> connections = new ArrayList<>();
  private ControlsNotice notice;
  private long revision;

  public ControlsPublisher(int shard, long tenure, CommandProcessor commands) {
    this.commands = commands;
    notice = ControlsNotice.of(shard, tenure, commands.getControls());
    revision = commands.getControls().revision();
  }

  public void addConnection(Connection connection) {
    connections.add(connection);
    if (revision > 0) {
      notice.send(connection);
    }
  }

  public void removeConnection(Connection connection) {
    connections.remove(connection);
  }

  public void publishChanges() {
    ShardControls controls = commands.getControls();
    if (controls.revision() == revision) {
      return;
    }
    revision = controls.revision();
    ControlsNotice current = ControlsNotice.of(notice.shard(), notice.tenure(), controls);
    if (!current.equals(notice)) {
      notice = current;
      connections.forEach(notice::send);
    }
  }
}
