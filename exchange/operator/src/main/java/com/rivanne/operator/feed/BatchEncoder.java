package com.rivanne.operator.feed;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.Sha256;
import java.security.MessageDigest;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a batch piece by piece, so that the text of a large epoch is never in memory at once. An
 * epoch's row count and hash follow its rows. The hash is the SHA-256 of the rows in {@link
 * Format#TSV}, whichever format is written. Not thread-safe.
 */
public final class BatchEncoder {
  /** A piece ends with the firm or the epoch that reaches this size. */
  public static final int PIECE_BYTES = 64 << 10;

  /** The text formats of the feed. */
  public enum Format {
    /**
     * The lines {@code epoch firm asset change}, and then {@code #} and the epoch's JSON object.
     */
    TSV,
    /** One object on a line for each epoch. */
    JSON_LINES,
    /** One object that has the epochs and the next position. */
    JSON
  }

  private final Format format;
  private final RowFormatter tsvRows;
  private final RowFormatter jsonRows;
  private final MessageDigest sha256 = Sha256.createDigest();
  private final ByteWriter hashedText = new ByteWriter();
  private final NetsReader reader = new NetsReader();

  private @Nullable FeedBatch batch;
  private int epochIndex;
  private Iterator<byte[]> chunks = Collections.emptyIterator();
  private boolean epochStarted;

  public BatchEncoder(Format format, IntFunction<String> assetNames) {
    this.format = format;
    tsvRows = new RowFormatter(RowLayout.TSV, assetNames);
    jsonRows = new RowFormatter(RowLayout.JSON, assetNames);
  }

  /** Call once {@link #writePiece} has finished the previous batch. */
  public void startBatch(FeedBatch next) {
    batch = next;
    epochIndex = 0;
  }

  /** Appends the next piece of the batch, and returns whether another follows. */
  public boolean writePiece(ByteWriter out) {
    FeedBatch current = batch;
    if (current == null) {
      return false;
    }
    if (format == Format.JSON && epochIndex == 0 && !epochStarted) {
      writeText(
          out,
          "{\"history_id\":\"" + current.historyId() + "\",\"next_epoch\":" + current.nextEpoch());
      writeText(out, ",\"settled_epoch\":" + current.settledEpoch() + ",\"epochs\":[");
    }
    int endOffset = out.getLength() + PIECE_BYTES;
    while (epochIndex < current.epochs().size()) {
      FeedEpoch epoch = current.epochs().get(epochIndex);
      if (!epochStarted) {
        startEpoch(current.historyId(), epoch, out);
      }
      if (!writeRows(out, endOffset)) {
        return true;
      }
      finishEpoch(current.historyId(), epoch, out);
    }
    if (format == Format.JSON) {
      writeText(out, "]}\n");
    }
    batch = null;
    return false;
  }

  private void startEpoch(long historyId, FeedEpoch epoch, ByteWriter out) {
    epochStarted = true;
    chunks = epoch.rowChunks().iterator();
    reader.wrap(new byte[0]);
    tsvRows.startEpoch(epoch.epoch());
    if (format != Format.TSV) {
      jsonRows.startEpoch(epoch.epoch());
      writeText(out, format == Format.JSON && epochIndex > 0 ? ",\n" : "");
      writeText(out, formatIdentity(historyId, epoch) + ",\"rows\":[");
    }
  }

  /** Returns whether the epoch has no further rows. */
  private boolean writeRows(ByteWriter out, int endOffset) {
    ByteWriter tsv = format == Format.TSV ? out : hashedText;
    hashedText.clear();
    int tsvOffset = tsv.getLength();
    boolean isComplete = false;
    while (!isComplete && out.getLength() < endOffset) {
      if (reader.nextFirm()) {
        tsvRows.writeFirm(reader, tsv);
        if (format != Format.TSV) {
          reader.rewindFirm();
          jsonRows.writeFirm(reader, out);
        }
      } else if (chunks.hasNext()) {
        reader.wrap(chunks.next());
      } else {
        isComplete = true;
      }
    }
    sha256.update(tsv.getArray(), tsvOffset, tsv.getLength() - tsvOffset);
    return isComplete;
  }

  private void finishEpoch(long historyId, FeedEpoch epoch, ByteWriter out) {
    writeText(out, format == Format.TSV ? "#" + formatIdentity(historyId, epoch) : "]");
    String hash = HexFormat.of().formatHex(sha256.digest());
    writeText(out, ",\"row_count\":" + tsvRows.getRowCount() + ",\"hash\":\"" + hash + "\"}");
    writeText(out, format == Format.JSON ? "" : "\n");
    epochStarted = false;
    epochIndex++;
  }

  private static String formatIdentity(long historyId, FeedEpoch epoch) {
    return "{\"history_id\":\""
        + historyId
        + "\",\"day\":"
        + epoch.day()
        + ",\"epoch\":"
        + epoch.epoch()
        + ",\"end_of_day\":"
        + epoch.endOfDay();
  }

  private static void writeText(ByteWriter out, String text) {
    out.writeBytes(text.getBytes(US_ASCII));
  }
}
