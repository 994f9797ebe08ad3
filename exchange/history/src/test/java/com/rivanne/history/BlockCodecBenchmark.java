package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.storage.BlockLog;
import com.rivanne.storage.local.LocalDirectory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;

/**
 * Measures the block formats on the events of a stopped replica, with warm caches. The first
 * argument is a copy of its directory {@code files}, and the others are block versions.
 */
final class BlockCodecBenchmark {
  private static final int MAX_BLOCK_COUNT = 300;
  private static final int ROUND_COUNT = 3;
  private static final int PASS_COUNT = 20;

  private final int version;
  private final BlockEncoder encoder;
  private final List<byte[]> blocks = new ArrayList<>();
  // One request of each block.
  private final List<Key> soughtKeys = new ArrayList<>();
  private long requestCount;

  private record Key(int firm, ClientOrderId id) {}

  private BlockCodecBenchmark(Path directory, int version) {
    this.version = version;
    encoder = BlockEncoder.createEncoder(version);
    BlockLog log = BlockLog.open(LocalDirectory.open(directory), EventLog.NAME, Integer.MAX_VALUE);
    long endBlock = log.getLastKey() + 1;
    new BlockRange(log, Math.max(0, endBlock - MAX_BLOCK_COUNT), endBlock, List.of())
        .visitBlocks(this::addBlock);
  }

  public static void main(String[] arguments) {
    List<BlockCodecBenchmark> benchmarks =
        Arrays.stream(arguments, 1, arguments.length)
            .map(each -> new BlockCodecBenchmark(Path.of(arguments[0]), Integer.parseInt(each)))
            .toList();
    for (int round = 0; round < ROUND_COUNT; round++) {
      benchmarks.forEach(BlockCodecBenchmark::measureCosts);
    }
  }

  private boolean addBlock(byte[] stored) {
    recordEvents(stored);
    byte[] block = encoder.copyBlock();
    if (block[0] == stored[0] && !Arrays.equals(block, stored)) {
      throw new IllegalStateException("block " + blocks.size() + " was packed differently");
    }
    List<Key> keys = new ArrayList<>();
    EventDecoder decoder = new EventDecoder(block);
    while (decoder.readNextEvent()) {
      Event event = decoder.getEvent();
      if (event.getType().startsRequest()) {
        ClientOrderId id = new ClientOrderId().copyFrom(event.request.getClientOrderId());
        keys.add(new Key(event.request.getFirm(), id));
      }
    }
    if (!keys.isEmpty()) {
      requestCount += keys.size();
      soughtKeys.add(keys.get(new SplittableRandom(blocks.size()).nextInt(keys.size())));
      blocks.add(block);
    }
    return true;
  }

  private void measureCosts() {
    System.out.printf(
        "version %d, for each request: %.2f bytes; ns to pack %.0f, decode %.0f, scan %.1f, find %.1f%n",
        version,
        (double) blocks.stream().mapToLong(block -> block.length).sum() / requestCount,
        measureNs(index -> recordEvents(blocks.get(index)), _ -> encoder.copyBlock()),
        measureNs(_ -> {}, this::decodeBlock),
        measureNs(_ -> {}, this::scanIds),
        measureNs(_ -> {}, this::findRequest));
  }

  /** Sums each block's shortest time, which leaves out most of a busy machine's noise. */
  private double measureNs(IntConsumer preparation, IntConsumer action) {
    long[] shortestNs = new long[blocks.size()];
    Arrays.fill(shortestNs, Long.MAX_VALUE);
    for (int pass = 0; pass < PASS_COUNT; pass++) {
      for (int index = 0; index < shortestNs.length; index++) {
        preparation.accept(index);
        long startNs = System.nanoTime();
        action.accept(index);
        shortestNs[index] = Math.min(shortestNs[index], System.nanoTime() - startNs);
      }
    }
    return (double) Arrays.stream(shortestNs).sum() / requestCount;
  }

  private void recordEvents(byte[] block) {
    EventDecoder decoder = new EventDecoder(block);
    encoder.startBlock(decoder.getNextSequence(), decoder.getEvent().fillCount);
    while (decoder.readNextEvent()) {
      encoder.writeEvent(decoder.getEvent());
    }
  }

  private void decodeBlock(int index) {
    EventDecoder decoder = new EventDecoder(blocks.get(index));
    boolean hasEvent = true;
    while (hasEvent) {
      hasEvent = decoder.readNextEvent();
    }
  }

  private void scanIds(int index) {
    Key key = soughtKeys.get(index);
    EventDecoder.mightUseId(blocks.get(index), key.firm, key.id::equals);
  }

  private void findRequest(int index) {
    Key key = soughtKeys.get(index);
    EventDecoder.visitRequests(
        new ByteReader(blocks.get(index)), key.firm, key.id::equals, _ -> false);
  }
}
