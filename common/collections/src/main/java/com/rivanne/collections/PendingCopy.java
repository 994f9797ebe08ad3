package com.rivanne.collections;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * A copy of pages that two threads make together, in chunks: a worker copies all of them, and their
 * owner saves those that it must write first.
 *
 * <p>Neither thread waits for the other, since the worker can lose its CPU at any time. Each reads
 * a chunk and then tries to claim it, and the owner writes only claimed chunks. So the winner's
 * read was of the captured content, and the loser's is discarded.
 */
final class PendingCopy {
  private static final long[][] NO_PAGES = {};
  private static final long[] COPIED = {};

  private final int chunksPerPage;
  private final int firstChunkOffset;
  private final int chunkWords;
  // For each chunk: null until it is claimed, the words that the owner has saved, or COPIED.
  private final AtomicReferenceArray<long[]> claims;
  // Dropped once the worker has finished, so that a page which has since grown becomes garbage.
  private volatile long[][] sourcePages;

  PendingCopy(
      long[][] sourcePages,
      int chunkCount,
      int chunksPerPage,
      int firstChunkOffset,
      int chunkWords) {
    this.sourcePages = sourcePages;
    this.chunksPerPage = chunksPerPage;
    this.firstChunkOffset = firstChunkOffset;
    this.chunkWords = chunkWords;
    claims = new AtomicReferenceArray<>(chunkCount);
  }

  boolean isFinished() {
    return sourcePages.length == 0;
  }

  /** Lets the owner write the source's chunk. */
  void preserveChunk(int chunk) {
    long[][] sources = sourcePages;
    if (chunk >= claims.length() || claims.get(chunk) != null) {
      return;
    }
    long[] source = sources[chunk / chunksPerPage];
    int offset = getOffset(chunk);
    claims.compareAndSet(
        chunk, null, Arrays.copyOfRange(source, offset, offset + countWords(source, offset)));
  }

  /** Returns a copy of the pages, up to the last chunk. The worker calls it once. */
  long[][] finishCopy() {
    long[][] sources = sourcePages;
    if (isFinished()) {
      throw new IllegalStateException("the copy is finished already");
    }
    long[][] pages = new long[sources.length][];
    Arrays.setAll(pages, index -> new long[countUsedWords(sources[index], index)]);
    for (int chunk = 0; chunk < claims.length(); chunk++) {
      long[] page = pages[chunk / chunksPerPage];
      int offset = getOffset(chunk);
      System.arraycopy(
          sources[chunk / chunksPerPage], offset, page, offset, countWords(page, offset));
      long[] savedWords = claims.getAndSet(chunk, COPIED);
      if (savedWords != null) {
        System.arraycopy(savedWords, 0, page, offset, savedWords.length);
      }
    }
    sourcePages = NO_PAGES;
    return pages;
  }

  private int getOffset(int chunk) {
    return firstChunkOffset + chunk % chunksPerPage * chunkWords;
  }

  private int countUsedWords(long[] page, int pageIndex) {
    int chunkCount = Math.min(chunksPerPage, claims.length() - pageIndex * chunksPerPage);
    return Math.min(page.length, firstChunkOffset + chunkCount * chunkWords);
  }

  private int countWords(long[] page, int chunkOffset) {
    return Math.min(chunkWords, page.length - chunkOffset);
  }
}
