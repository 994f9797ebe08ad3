package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.protocol.ClientOrderId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Locates the unindexed IDs of consecutive blocks. Immutable.
 *
 * @param pages the rows by firm modulo their number, which is a power of two. {@link SpanPage} has
 *     their format.
 */
record Span(long firstBlock, List<byte[]> pages) {
  static final int MAX_BLOCK_COUNT = 56;

  /** The blocks with a counter's unindexed IDs: bit {@code n} is block {@code firstBlock + n}. */
  record Blocks(long firstBlock, long mask) {}

  /** What a span says about a counter. */
  record Row(Blocks blocks, ClientOrderId highestId) {}

  static int getPage(int counter, int pageCount) {
    return FirmIdTable.getFirm(counter) & (pageCount - 1);
  }

  /** Returns null if the counter has no unindexed ID in the page of {@code reader}. */
  static @Nullable Row findRow(ByteReader reader, int pageCount, long firstBlock, int counter) {
    return SpanPage.findRow(reader, getRank(counter, pageCount), firstBlock);
  }

  /** Numbers the counters of a page densely. */
  private static int getRank(int counter, int pageCount) {
    return 2 * (FirmIdTable.getFirm(counter) >>> Integer.numberOfTrailingZeros(pageCount))
        + FirmIdTable.getKind(counter);
  }

  /** Collects the rows of one span, in buffers that the next builder of its thread overwrites. */
  static final class Builder {
    private static final ThreadLocal<List<SpanPage>> PAGES =
        ThreadLocal.withInitial(ArrayList::new);

    private final SpanPage[] pages;

    Builder(int pageCount, int pageVersion) {
      List<SpanPage> threadPages = PAGES.get();
      while (threadPages.size() < pageCount) {
        threadPages.add(new SpanPage());
      }
      pages = threadPages.subList(0, pageCount).toArray(SpanPage[]::new);
      for (SpanPage page : pages) {
        page.startPage(pageVersion);
      }
    }

    /** Counters must come by kind, and then by rising firm. */
    void addCounter(int counter, ClientOrderId highestId, long blockMask) {
      pages[getPage(counter, pages.length)].addRow(
          getRank(counter, pages.length), highestId, blockMask);
    }

    Span build(long firstBlock) {
      return new Span(firstBlock, Arrays.stream(pages).map(SpanPage::finishPage).toList());
    }
  }
}
