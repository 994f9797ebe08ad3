package com.rivanne.audit;

import com.rivanne.cluster.EpochHash;
import com.rivanne.cluster.ledger.EpochSlice;
import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.codec.Sha256;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;

/**
 * Assembles epochs from the ledger's slices and recomputes their hash chain. It repeats the
 * ledger's hash definition on purpose, so that a fault there cannot hide itself. Used by one thread
 * at a time.
 */
final class HashChain {
  private final String sourceName;
  private final AuditResults results;
  private final MessageDigest sha256 = Sha256.createDigest();
  private final List<byte[]> rowChunks = new ArrayList<>();
  private EpochHash lastHash;
  private long lastSliceEpoch;

  HashChain(String sourceName, EpochHash initialHash, AuditResults results) {
    this.lastHash = initialHash;
    this.sourceName = sourceName;
    this.results = results;
  }

  /** Verifies and returns the epochs that {@code slices} complete. */
  List<LedgerEpoch> addSlices(List<EpochSlice> slices) {
    List<LedgerEpoch> epochs = new ArrayList<>();
    for (EpochSlice slice : slices) {
      if (rowChunks.isEmpty() ? slice.epoch() <= lastSliceEpoch : slice.epoch() != lastSliceEpoch) {
        addDifference(
            "rows of epoch " + slice.epoch() + " are out of order after epoch " + lastSliceEpoch);
      }
      lastSliceEpoch = slice.epoch();
      rowChunks.add(slice.rows());
      if (slice.summary() != null) {
        epochs.add(new LedgerEpoch(slice.epoch(), List.copyOf(rowChunks), slice.summary()));
        rowChunks.clear();
        verifyHash(epochs.getLast());
      }
    }
    return epochs;
  }

  /** Checks that the chain ends in the hash that the ledger's leader reported. */
  void verifyEnd(long lastEpoch, EpochHash expectedHash) {
    if (!rowChunks.isEmpty()) {
      addDifference("epoch " + lastSliceEpoch + " has rows but no summary");
    }
    if (!lastHash.equals(expectedHash)) {
      addDifference(
          "the hash through epoch %d is %s, but the leader reports %s"
              .formatted(lastEpoch, lastHash, expectedHash));
    }
  }

  private void verifyHash(LedgerEpoch epoch) {
    epoch.rowChunks().forEach(sha256::update);
    ByteWriter link = new ByteWriter();
    lastHash.writeTo(link);
    link.writeLong(epoch.epoch());
    link.writeBytes(sha256.digest());
    ListCodec.writeList(link, epoch.summary().fillRanges(), FillRange::writeTo);
    lastHash = epoch.summary().hash();
    if (!lastHash.equals(EpochHash.readFrom(new ByteReader(sha256.digest(link.toByteArray()))))) {
      addDifference(
          "the hash of epoch "
              + epoch.epoch()
              + " does not match its contents and the previous hash");
    }
  }

  private void addDifference(String description) {
    results.addDifference(sourceName + ": " + description);
  }
}
