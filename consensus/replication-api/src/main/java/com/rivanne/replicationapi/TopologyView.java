package com.rivanne.replicationapi;

/** The changing topology of a running cluster. Thread-safe, and cheap enough to poll. */
@FunctionalInterface
public interface TopologyView {
  /** Returns the latest known topology. Its revision never falls. */
  Topology getConfig();
}
