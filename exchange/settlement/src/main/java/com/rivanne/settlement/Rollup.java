package com.rivanne.settlement;

import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.storage.Block;
import com.rivanne.storage.BlockLog;
import com.rivanne.storage.BlockReader;
import com.rivanne.storage.Directory;
import com.rivanne.storage.RetainedFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Each firm's sums over a span of epochs, in a {@link BlockLog} whose keys are firms. Its bytes
 * depend only on the span, so every replica writes the same files. One worker writes it; once it is
 * finished, any worker may read.
 */
final class Rollup implements RowSource {
  private static final Pattern FILE_NAME = Pattern.compile("rollup-(\\d{1,18})-(\\d{1,18})-.*");
  private static final int BLOCK_VERSION = 1;

  private final BlockLog blocks;
  private final int blockBytes;
  private ByteWriter openBlock = startBlock();
  private int openBlockFirm;

  /** Opens the rollup that consists of {@code fileNames}, or starts one if there are none. */
  Rollup(Directory directory, LedgerConfig config, EpochSpan span, List<String> fileNames) {
    String name = "rollup-" + span.afterEpoch() + "-" + span.throughEpoch();
    blocks = BlockLog.open(directory, name, config.maxFileBytes(), fileNames);
    blockBytes = config.blockBytes();
  }

  static NavigableMap<EpochSpan, Rollup> openAll(Directory directory, LedgerConfig config) {
    Map<EpochSpan, List<String>> fileNamesBySpan = new TreeMap<>();
    for (String fileName : directory.listFiles()) {
      Matcher matcher = FILE_NAME.matcher(fileName);
      if (matcher.matches()) {
        var span =
            new EpochSpan(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)));
        fileNamesBySpan.computeIfAbsent(span, _ -> new ArrayList<>()).add(fileName);
      }
    }
    NavigableMap<EpochSpan, Rollup> rollups = new TreeMap<>();
    fileNamesBySpan.forEach(
        (span, names) -> rollups.put(span, new Rollup(directory, config, span, names)));
    return rollups;
  }

  /** Appends the rows of the next firms. */
  void appendRows(byte[] rows, int length) {
    NetsReader reader = new NetsReader().wrap(rows, 0, length);
    while (reader.nextFirm()) {
      if (openBlock.getLength() >= blockBytes) {
        finishBlock();
        openBlockFirm = reader.getFirm();
      }
      openBlock.writeBytes(
          rows, reader.getGroupOffset(), reader.getGroupEndOffset() - reader.getGroupOffset());
    }
  }

  void finishFiles() {
    finishBlock();
    blocks.syncFiles();
  }

  /** Returns the files of a finished rollup. Does not block. */
  List<RetainedFile> listFiles() {
    return blocks.syncFiles();
  }

  void closeFiles() {
    blocks.close();
  }

  @Override
  public int addRows(FirmSums sums) {
    try (BlockReader reader = blocks.openReader(sums.getFirstFirm())) {
      NetsReader rows = new NetsReader();
      for (Block block = reader.readNextBlock(); block != null; block = reader.readNextBlock()) {
        ByteReader payload = new ByteReader(block.payload());
        FormatVersions.checkVersion(payload, BLOCK_VERSION, "rollup block");
        rows.wrap(block.payload(), payload.getPosition(), payload.getRemaining());
        if (rows.nextFirm() && sums.addRows(rows)) {
          return rows.getFirm();
        }
      }
      return FirmSums.NO_FIRM;
    }
  }

  private void finishBlock() {
    blocks.appendBlock(openBlockFirm, openBlock.getArray(), 0, openBlock.getLength());
    openBlock = startBlock();
  }

  private static ByteWriter startBlock() {
    ByteWriter block = new ByteWriter();
    block.writeByte(BLOCK_VERSION);
    return block;
  }
}
