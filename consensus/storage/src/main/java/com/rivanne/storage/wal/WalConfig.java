package com.rivanne.storage.wal;

/**
 * Sizes of a {@link WriteAheadLog}. They may change between starts.
 *
 * <p>By default a segment has 16 MiB, two spares are pre-written in the background, and the budget
 * is 512 MiB.
 *
 * @param segmentBytes length of a pre-written segment; a batch that does not fit extends its file
 * @param budgetBytes total length of live segments above which {@link
 *     WriteAheadLog#getPinningGroups} asks for snapshots
 * @param initialBytes what the log pre-writes when it opens, so that its first burst writes no
 *     zeros
 */
public record WalConfig(int segmentBytes, long budgetBytes, long initialBytes) {
  public static final WalConfig DEFAULT = new WalConfig(16 << 20, 512L << 20);

  public WalConfig(int segmentBytes, long budgetBytes) {
    this(segmentBytes, budgetBytes, 0);
  }

  public WalConfig {
    if (segmentBytes <= 0 || budgetBytes < 2L * segmentBytes) {
      throw new IllegalArgumentException(
          "segmentBytes %d must be positive and at most half of budgetBytes %d"
              .formatted(segmentBytes, budgetBytes));
    }
  }

  /** Limits {@code newInitialBytes} to the budget. */
  public WalConfig withInitialBytes(long newInitialBytes) {
    return new WalConfig(segmentBytes, budgetBytes, Math.min(newInitialBytes, budgetBytes));
  }
}
