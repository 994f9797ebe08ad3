package com.rivanne.gateway.peer;

import org.jspecify.annotations.Nullable;

/** How well a gateway reaches the shards, compared with the other gateways. */
public enum Connectivity {
  /** No other gateway would serve its clients better. */
  NORMAL(null),
  /** It serves some shards, so its sessions leave gradually. */
  DEGRADED("this gateway reaches fewer shards than the others; connect to another"),
  /** It serves nothing, so its sessions end at once. */
  ISOLATED("this gateway reaches no shard; connect to another");

  private final @Nullable String refusal;

  Connectivity(@Nullable String refusal) {
    this.refusal = refusal;
  }

  /** Returns why the gateway refuses clients, or null if it accepts them. */
  public @Nullable String getRefusal() {
    return refusal;
  }
}
