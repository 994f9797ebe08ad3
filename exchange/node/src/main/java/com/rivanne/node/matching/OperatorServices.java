package com.rivanne.node.matching;

import com.rivanne.node.control.ControlService;
import com.rivanne.node.history.HistoryService;
import com.rivanne.transport.Host;

/** The services of a matching node that pass a request to whichever event loop owns its shard. */
public record OperatorServices(HistoryService history, ControlService control) {
  /** Starts to listen on every loop of {@code host}. */
  public OperatorServices(Host host, int shardCount) {
    this(new HistoryService(host), new ControlService(host, shardCount));
  }
}
