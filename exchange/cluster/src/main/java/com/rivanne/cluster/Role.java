package com.rivanne.cluster;

import java.util.Locale;

/** The job of a node process. */
public enum Role {
  MATCHING,
  LEDGER,
  GATEWAY;

  /** Returns the lower-case name that files and command output use. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
