package com.rivanne.settlement;

/** Maps signed values of small magnitude to small unsigned ones. */
final class Zigzag {
  private Zigzag() {}

  static long encodeValue(long value) {
    return (value << 1) ^ (value >> (Long.SIZE - 1));
  }

  static long decodeValue(long zigzag) {
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }
}
