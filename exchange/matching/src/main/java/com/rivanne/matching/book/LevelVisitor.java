package com.rivanne.matching.book;

/** Receives price levels, from the best on. */
@FunctionalInterface
public interface LevelVisitor {
  /** Returns whether to continue. */
  boolean visitLevel(long price, long quantity);
}
