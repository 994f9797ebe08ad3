package com.rivanne.history;

import com.rivanne.protocol.ClientOrderId;
import com.rivanne.storage.BlockLog;
import com.rivanne.storage.local.LocalDirectory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Measures both block formats on the events of a stopped replica, with warm caches. The argument is
 * a copy of its directory {@code files}.
 */
final class BlockCodecBenchmark {
  private static final int MAX_BLOCK_COUNT = 1000;
  private static final int ROUND_COUNT = 3;
  private static final int PASS_COUNT = 10;

  private final List<byte[]> packedBlocks = new ArrayList<>();
  private final List<byte[]> varintBlocks = new ArrayList<>();
  private final LegacyBlockEncoder varints = new LegacyBlockEncoder();
  private final EventRows rows = new EventRows();
  private long requestCount;

  public static void main(String[] arguments) {
    BlockCodecBenchmark benchmark = new BlockCodecBenchmark();
    benchmark.loadBlocks(Path.of(arguments[0]));
    benchmark.measureCosts();
  }

  private void loadBlocks(Path directory) {
    BlockLog log = BlockLog.open(LocalDirectory.open(directory), EventLog.NAME, Integer.MAX_VALUE);
    long endBlock = log.getLastKey() + 1;
    BlockRange range =
        new BlockRange(log, Math.max(0, endBlock - MAX_BLOCK_COUNT), endBlock, List.of());
    range.visitBlocks(
        block -> {
          byte[] packed = encodeBlock(block, rows).copyBlock();
          if (new EventDecoder(block).isPacked() && !Arrays.equals(packed, block)) {
            throw new IllegalStateException(
                "block " + packedBlocks.size() + " was packed differently");
          }
          return packedBlocks.add(packed);
        });
    range.visitBlocks(block -> varintBlocks.add(encodeBlock(block, varints).copyBlock()));
    range.visitEvents(
        event -> {
          EventType type = event.getType();
          boolean continuesOrder =
              type == EventType.FILL || type == EventType.EXPIRED || type == EventType.CONTINUATION;
          requestCount += continuesOrder ? 0 : 1;
          return true;
        });
  }

  private void measureCosts() {
    System.out.printf(
        "bytes per request: varints %.2f, packed %.2f%n",
        countBytes(varintBlocks) / requestCount, countBytes(packedBlocks) / requestCount);
    ClientOrderId id = ClientOrderId.of(1);
    for (int round = 0; round < ROUND_COUNT; round++) {
      double varintDecodeNs = measureNs(index -> decodeBlock(varintBlocks.get(index)));
      double decodeNs = measureNs(index -> decodeBlock(packedBlocks.get(index)));
      double varintNs = measureNs(index -> encodeBlock(packedBlocks.get(index), varints));
      double rowNs = measureNs(index -> encodeBlock(packedBlocks.get(index), rows));
      double packNs = measureNs(index -> encodeBlock(packedBlocks.get(index), rows).copyBlock());
      double scanNs =
          measureNs(index -> EventDecoder.mightUseId(packedBlocks.get(index), 1, id::equals));
      System.out.printf(
          "ns per request: varints encode %.0f decode %.0f; rows %.0f pack %.0f decode %.0f scan %.0f%n",
          varintNs - decodeNs, varintDecodeNs, rowNs - decodeNs, packNs - rowNs, decodeNs, scanNs);
    }
  }

  /** Sums each block's shortest time, which leaves out most of a busy machine's noise. */
  private double measureNs(IntConsumer action) {
    long[] shortestNs = new long[packedBlocks.size()];
    Arrays.fill(shortestNs, Long.MAX_VALUE);
    for (int pass = 0; pass < PASS_COUNT; pass++) {
      for (int index = 0; index < shortestNs.length; index++) {
        long startNs = System.nanoTime();
        action.accept(index);
        shortestNs[index] = Math.min(shortestNs[index], System.nanoTime() - startNs);
      }
    }
    return (double) Arrays.stream(shortestNs).sum() / requestCount;
  }

  private static BlockEncoder encodeBlock(byte[] block, BlockEncoder encoder) {
    EventDecoder decoder = new EventDecoder(block);
    encoder.startBlock(decoder.getNextSequence(), decoder.getEvent().fillCount);
    while (decoder.readNextEvent()) {
      encoder.writeEvent(decoder.getEvent());
    }
    return encoder;
  }

  private static void decodeBlock(byte[] block) {
    EventDecoder decoder = new EventDecoder(block);
    boolean hasEvent = true;
    while (hasEvent) {
      hasEvent = decoder.readNextEvent();
    }
  }

  private static double countBytes(List<byte[]> blocks) {
    return blocks.stream().mapToLong(block -> block.length).sum();
  }
}
