package com.rivanne.orchestration.faults;

import java.util.Locale;

/** The faults that {@code fault-test} injects. docs/contributors/testing.md describes each. */
public enum FaultKind {
  KILL,
  RESTART,
  PAUSE,
  KILL_ALL,
  ISOLATION,
  ONE_WAY_PARTITION,
  PARTIAL_PARTITION,
  LEDGER_PARTITION,
  SPLIT,
  WIPED_DISK,
  ROLLED_BACK_DISK,
  BIT_FLIP,
  TERMINATE,
  MOVE_REPLICAS,
  SLOW_DISK,
  THROTTLED_CPU,
  PACKET_LOSS,
  ZONE_KILL,
  ZONE_PAUSE,
  ZONE_ISOLATION;

  public boolean needsZones() {
    return this == ZONE_KILL || this == ZONE_PAUSE || this == ZONE_ISOLATION;
  }

  boolean damagesDisk() {
    return this == WIPED_DISK || this == ROLLED_BACK_DISK || this == BIT_FLIP;
  }

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
