package com.rivanne.history.pool;

import java.util.BitSet;

/**
 * A copy of pages that two threads make together, in chunks: a worker copies all of them, and their
 * owner those that it must write first. Thread-safe.
 */
final class PendingCopy {
  private static final long[][] NO_PAGES = {};

  private final int chunkCount;
  private final int chunksPerPage;
  private final int firstChunkOffset;
  private final int chunkWords;
  private final BitSet copiedChunks = new BitSet();
  // Both are dropped once the worker has taken the copy, so that it is garbage as soon as possible.
  private long[][] sourcePages;
  private long[][] copiedPages;
  private volatile boolean finished;

  PendingCopy(
      long[][] sourcePages,
      int chunkCount,
      int chunksPerPage,
      int firstChunkOffset,
      int chunkWords) {
    this.sourcePages = sourcePages;
    this.chunkCount = chunkCount;
    this.chunksPerPage = chunksPerPage;
    this.firstChunkOffset = firstChunkOffset;
    this.chunkWords = chunkWords;
    copiedPages = new long[sourcePages.length][];
  }

  boolean isFinished() {
    return finished;
  }

  /** Returns once the source's chunk may be written. */
  synchronized void preserveChunk(int chunk) {
    if (chunk >= chunkCount || copiedChunks.get(chunk)) {
      return;
    }
    int pageIndex = chunk / chunksPerPage;
    long[] source = sourcePages[pageIndex];
    if (copiedPages[pageIndex] == null) {
      copiedPages[pageIndex] = new long[source.length];
    }
    int offset = firstChunkOffset + chunk % chunksPerPage * chunkWords;
    int wordCount = Math.min(chunkWords, source.length - offset);
    System.arraycopy(source, offset, copiedPages[pageIndex], offset, wordCount);
    copiedChunks.set(chunk);
  }

  /** Copies the remaining chunks, and returns all pages. Call once. */
  long[][] finishCopy() {
    if (finished) {
      throw new IllegalStateException("the copy is finished already");
    }
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      preserveChunk(chunk);
    }
    synchronized (this) {
      long[][] pages = copiedPages;
      sourcePages = NO_PAGES;
      copiedPages = NO_PAGES;
      finished = true;
      return pages;
    }
  }
}
