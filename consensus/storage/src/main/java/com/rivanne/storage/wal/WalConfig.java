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
 */
public record WalConfig(int segmentBytes, long budgetBytes) {
  public static final WalConfig DEFAULT = new WalConfig(16 << 20, 512L << 20);

  public WalConfig {
    if (segmentBytes <= 0 || budgetBytes < 2L * segmentBytes) {
      throw new IllegalArgumentException(
          "segmentBytes %d must be positive and at most half of budgetBytes %d"
              .formatted(segmentBytes, budgetBytes));
    }
  }
}
