package com.rivanne.transport;

/**
 * The service that takes a process's {@link NodeEvent}s. It must be thread-safe, and never block.
 */
public interface NodeEventSink {
  void offerEvent(NodeEvent event, Object... fields);
}
