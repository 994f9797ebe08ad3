package com.rivanne.storage;

import com.rivanne.storage.BlockSegment.IndexEntry;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Verifies an index extent whose checksum is a CRC-32C, which is equal for all runs of whole
 * entries of one length. Blocks.
 */
final class LegacyIndexCheck {
  private static final Pattern INDEX_FILE_NAME =
      Pattern.compile("(.+-([0-9a-f]{16}))" + Pattern.quote(BlockSegment.INDEX_SUFFIX));
  // Below the 21 entries of a sector, so that every misplaced sector has a sampled entry.
  private static final int SAMPLE_INTERVAL = 16;

  private LegacyIndexCheck() {}

  /**
   * Returns false if {@code extent} belongs to an index file, and the entries in {@code bytes} do
   * not describe its data file in {@code files}. That file must be stored and verified first.
   */
  static boolean matchesDataFile(Extent extent, byte[] bytes, Directory files) {
    Matcher name = INDEX_FILE_NAME.matcher(extent.fileName());
    if (!name.matches()) {
      return true;
    }
    List<IndexEntry> entries = decodeEntries(extent.position(), bytes);
    return entries.isEmpty()
        || ((extent.position() > 0
                || entries.getFirst().key() == HexFormat.fromHexDigitsToLong(name.group(2)))
            && areAdjacent(entries)
            && matchSampledPayloads(entries, files, name.group(1) + BlockSegment.DATA_SUFFIX));
  }

  private static List<IndexEntry> decodeEntries(long filePosition, byte[] bytes) {
    List<IndexEntry> entries = new ArrayList<>();
    for (int offset = Math.floorMod(-filePosition, BlockSegment.INDEX_ENTRY_BYTES);
        offset + BlockSegment.INDEX_ENTRY_BYTES <= bytes.length;
        offset += BlockSegment.INDEX_ENTRY_BYTES) {
      entries.add(IndexEntry.decodeFields(bytes, offset));
    }
    return entries;
  }

  private static boolean areAdjacent(List<IndexEntry> entries) {
    for (int index = 1; index < entries.size(); index++) {
      IndexEntry previous = entries.get(index - 1);
      IndexEntry entry = entries.get(index);
      if (entry.position() != previous.getEndPosition() || entry.key() <= previous.key()) {
        return false;
      }
    }
    return true;
  }

  private static boolean matchSampledPayloads(
      List<IndexEntry> entries, Directory files, String dataFileName) {
    try (StorageFile dataFile = files.openFile(dataFileName)) {
      for (int index = 0; index < entries.size(); index += SAMPLE_INTERVAL) {
        if (!matchesPayload(entries.get(index), dataFile)) {
          return false;
        }
      }
      return matchesPayload(entries.getLast(), dataFile);
    } catch (CorruptDataException e) {
      return false;
    }
  }

  private static boolean matchesPayload(IndexEntry entry, StorageFile dataFile) {
    if (entry.position() < 0
        || entry.length() < 0
        || entry.getEndPosition() > dataFile.getLength()) {
      return false;
    }
    byte[] payload = dataFile.readBytes(entry.position(), entry.length());
    return Checksums.computeChecksum(payload, 0, payload.length) == entry.checksum();
  }
}
