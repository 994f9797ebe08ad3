package com.rivanne.cluster;

/**
 * The configuration of a running cluster, whose matching nodes and shard placement can change.
 * Thread-safe, and cheap enough to poll.
 */
@FunctionalInterface
public interface ClusterView {
  /** Returns the latest known configuration. Its revision never falls. */
  ClusterConfig getConfig();
}
