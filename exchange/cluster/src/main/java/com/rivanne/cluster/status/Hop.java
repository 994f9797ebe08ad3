package com.rivanne.cluster.status;

import java.util.Locale;

/** A part of a request's path whose duration is measured. */
public enum Hop {
  /** On a gateway, from the arrival of a batch's oldest request until the batch is sent. */
  GATEWAY_QUEUE,
  /** On a gateway, from then until the results arrive. Contains all the hops below. */
  SHARD_ROUND_TRIP,
  /** On a leader, from a batch's arrival until its log entry is proposed. */
  PROPOSAL_WAIT,
  /** From then until the leader starts to apply the entry. */
  COMMIT,
  /** From then until the entry is applied, including any wait for stored history. */
  APPLY,
  /** On any replica, from an event loop's submission to the log until it learns of the sync. */
  LOG_SYNC;

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
