package com.rivanne.settlement;

import com.rivanne.cluster.EpochHash;
import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.codec.Sha256;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Unpacks, sums and hashes the chunks of one epoch, in order. The result depends only on their
 * bytes, so any thread can compute it, also before they commit. Not thread-safe.
 */
public final class RowCheck {
  private final List<byte[]> chunks = new ArrayList<>();
  private final List<byte[]> unpackedChunks = new ArrayList<>();
  private final RowSums sums = new RowSums();
  private final MessageDigest rowsHash = Sha256.createDigest();
  private final ByteWriter buffer = new ByteWriter();
  private final InstrumentKeys keys = new InstrumentKeys();
  private int hashedChunkCount;
  private @Nullable String encodingError;

  int getChunkCount() {
    return chunks.size();
  }

  boolean hasChunks(List<byte[]> expectedChunks) {
    return Arrays.deepEquals(chunks.toArray(), expectedChunks.toArray());
  }

  List<byte[]> getChunks() {
    return List.copyOf(chunks);
  }

  List<byte[]> getUnpackedChunks() {
    return List.copyOf(unpackedChunks);
  }

  public void addChunk(byte[] chunk) {
    chunks.add(chunk);
    try {
      byte[] rows = PackedRows.unpackAndSumRows(chunk, sums, buffer, keys);
      if (rows.length == 0) {
        throw new MalformedDataException("it has no rows");
      }
      unpackedChunks.add(rows);
    } catch (MalformedDataException exception) {
      encodingError = "chunk " + (chunks.size() - 1) + " is malformed: " + exception.getMessage();
    }
  }

  /** Adds the chunks of {@code later}, without unpacking them again. */
  public void appendCheck(RowCheck later) {
    try {
      sums.addSums(later.sums);
    } catch (MalformedDataException exception) {
      encodingError = "chunk " + chunks.size() + " is malformed: " + exception.getMessage();
    }
    encodingError = later.encodingError != null ? later.encodingError : encodingError;
    chunks.addAll(later.chunks);
    unpackedChunks.addAll(later.unpackedChunks);
  }

  /** Hashes the rows so far, which {@link #computeHash} would otherwise do all at once. */
  public void hashRows() {
    while (hashedChunkCount < unpackedChunks.size()) {
      rowsHash.update(unpackedChunks.get(hashedChunkCount++));
    }
  }

  /** Returns why the chunks are not the rows that {@code close} describes, or null if they are. */
  @Nullable String findViolation(LedgerEntry.Close close) {
    if (encodingError != null) {
      return encodingError;
    }
    if (chunks.size() != close.chunkCount()) {
      return chunks.size() + " chunks are staged, expected " + close.chunkCount();
    }
    OptionalInt asset = sums.findUnbalancedAsset();
    if (asset.isPresent()) {
      return (asset.getAsInt() == NetsReader.CASH ? "cash" : "instrument " + asset.getAsInt())
          + " does not sum to zero";
    }
    long digest = sums.getDigest();
    long expectedDigest = close.fillRanges().stream().mapToLong(FillRange::digest).sum();
    return digest == expectedDigest
        ? null
        : "the rows have digest " + digest + ", but the fills have digest " + expectedDigest;
  }

  /** Returns the epoch's link in the hash chain. Call once, after the last chunk. */
  EpochHash computeHash(EpochHash previousHash, long epoch, List<FillRange> fillRanges) {
    hashRows();
    ByteWriter input = new ByteWriter();
    previousHash.writeTo(input);
    input.writeLong(epoch);
    input.writeBytes(rowsHash.digest());
    ListCodec.writeList(input, fillRanges, FillRange::writeTo);
    return EpochHash.readFrom(new ByteReader(Sha256.createDigest().digest(input.toByteArray())));
  }
}
