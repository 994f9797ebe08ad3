package com.rivanne.protocol.wire;

/** Bit positions in the {@code attributes} fields of the schema. */
final class WireBits {
  static final int REQUEST_REQUIRES_PREDECESSOR = 1 << 7;
  static final int REPORT_KIND_MASK = 0b1111;
  static final int REPORT_SIDE_SHIFT = 4;
  static final int REPORT_AGGRESSOR = 1 << 5;

  private WireBits() {}
}
