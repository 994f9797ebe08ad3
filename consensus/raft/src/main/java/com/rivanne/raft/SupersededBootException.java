package com.rivanne.raft;

/** Another process runs as this node, and has superseded this one, which must stop. */
public final class SupersededBootException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  SupersededBootException(int nodeId) {
    super(
        "another process runs as node %d and has superseded this one; disable one of them"
            .formatted(nodeId));
  }
}
