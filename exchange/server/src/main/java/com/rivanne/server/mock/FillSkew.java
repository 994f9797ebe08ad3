package com.rivanne.server.mock;

/** The Zipf exponents of mock fills, each at least 0 and below 1. */
public record FillSkew(double firmSkew, double instrumentSkew) {
  /** Netting's worst case: nearly every fill has its own firm and instrument. */
  public static final FillSkew UNIFORM = new FillSkew(0, 0);

  public static final FillSkew MODERATE = new FillSkew(0.7, 0.5);
}
