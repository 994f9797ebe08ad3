package com.rivanne.configuration;

import com.rivanne.cluster.Role;
import java.util.Locale;

/** An optional port of a node, which is open only if {@code cluster.toml} has its address. */
public enum Listener {
  /** Prometheus metrics and health checks. */
  METRICS,
  /** The HTTP API and the dashboard. */
  HTTP,
  /** FIX sessions. */
  FIX;

  /** Returns what precedes {@code address} and {@code listen_address} in this listener's keys. */
  public String getKeyPrefix() {
    return name().toLowerCase(Locale.ROOT) + "_";
  }

  public boolean isAvailableOn(Role role) {
    return this == METRICS || role == Role.GATEWAY;
  }
}
