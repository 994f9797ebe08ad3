package com.rivanne.cluster;

/** The job of a node process. */
public enum Role {
  MATCHING,
  LEDGER,
  GATEWAY
}
