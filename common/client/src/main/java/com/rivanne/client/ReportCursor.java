package com.rivanne.client;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.wire.HistoryIds;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.protocol.wire.Subscribe;
import java.util.Arrays;
import java.util.Base64;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An immutable position in a report stream. An application that stores {@link #toString()}
 * atomically with the effects of an event can resume without gap or repeat. A cursor is valid only
 * for the cluster, firms and topics of the subscription that produced it, and only until a restore
 * or recovery changes the history.
 */
public final class ReportCursor {
  /** Precedes the first report and the first epoch of the first day that is not archived. */
  public static final ReportCursor OLDEST =
      new ReportCursor(new long[0], Subscribe.FROM_OLDEST, 0, 0, 0);

  /** Precedes the first report and the first epoch, so it is refused once a day is archived. */
  public static final ReportCursor BEGINNING = new ReportCursor(new long[0], 0, 0, 0, 0);

  /** Stands for the position of each shard and of the ledger when the subscription starts. */
  public static final ReportCursor NOW = new ReportCursor(new long[0], Subscribe.FROM_NOW, 0, 0, 0);

  private static final int FORMAT_VERSION = 3;
  private static final int FORMAT_WITHOUT_CLUSTER_ID = 2;
  // The clusterId of a parsed cursor that names no cluster.
  private static final long UNKNOWN_CLUSTER_ID = -1;

  // Empty in the three constants, where every shard's position equals settledEpoch.
  private final long[] reportSequences;
  private final long settledEpoch;
  private final long netCount;
  private final long highestFillEpoch;
  private final long historyId;
  // Tells apart the clusters whose history ID is 0. It is 0 if not needed.
  private final long clusterId;

  ReportCursor(
      long[] reportSequences,
      long settledEpoch,
      long netCount,
      long highestFillEpoch,
      long historyId) {
    this(reportSequences, settledEpoch, netCount, highestFillEpoch, historyId, 0);
  }

  ReportCursor(
      long[] reportSequences,
      long settledEpoch,
      long netCount,
      long highestFillEpoch,
      long historyId,
      long clusterId) {
    this.clusterId = clusterId;
    this.reportSequences = reportSequences.clone();
    this.settledEpoch = settledEpoch;
    this.netCount = netCount;
    this.highestFillEpoch = highestFillEpoch;
    this.historyId = historyId;
  }

  /**
   * Creates a cursor without nets from each shard's {@link ClientSession#getReportSequence}, and
   * the history ID of that session's logon.
   */
  public static ReportCursor ofReports(
      long[] reportSequences, long highestFillEpoch, long historyId) {
    return new ReportCursor(reportSequences, Subscribe.FROM_NOW, 0, highestFillEpoch, historyId);
  }

  /** Parses the output of {@link #toString()}, or throws IllegalArgumentException. */
  public static ReportCursor parse(String text) {
    try {
      ByteReader reader = new ByteReader(Base64.getUrlDecoder().decode(text.strip()));
      int version = FormatVersions.readVersion(reader, 1, FORMAT_VERSION, "format");
      long[] sequences = new long[reader.readCount()];
      Arrays.setAll(sequences, shard -> reader.readSignedVarLong());
      var cursor =
          new ReportCursor(
              sequences,
              reader.readSignedVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              version == 1 ? 0 : reader.readVarLong(),
              version <= FORMAT_WITHOUT_CLUSTER_ID ? UNKNOWN_CLUSTER_ID : reader.readVarLong());
      if (computeChecksum(reader.getArray(), reader.getPosition()) != reader.readInt()
          || reader.hasRemaining()) {
        throw new MalformedDataException("checksum mismatch");
      }
      return cursor;
    } catch (MalformedDataException | IllegalArgumentException e) {
      throw new IllegalArgumentException("invalid report cursor: " + e.getMessage(), e);
    }
  }

  /**
   * Names the cluster that produced a stored cursor of release 0.2.0 or earlier, which is refused
   * without that. Changes no other cursor.
   *
   * @param clusterUuid {@code cluster_id} in that cluster's {@code cluster.toml}
   */
  public ReportCursor withOrigin(UUID clusterUuid) {
    return clusterId == UNKNOWN_CLUSTER_ID && historyId == 0
        ? withClusterId(HistoryIds.deriveInitialId(clusterUuid))
        : this;
  }

  /** Returns a new array with the last delivered report sequence of each shard. */
  long[] getReportSequences(int shardCount) {
    if (reportSequences.length == 0) {
      long[] sequences = new long[shardCount];
      Arrays.fill(sequences, settledEpoch);
      return sequences;
    }
    if (reportSequences.length != shardCount) {
      throw new IllegalArgumentException(
          "cursor has " + reportSequences.length + " shards, but the cluster has " + shardCount);
    }
    return reportSequences.clone();
  }

  /** Returns false for the three constants, which are valid in every history. */
  boolean hasHistory() {
    return reportSequences.length > 0;
  }

  long getHistoryId() {
    return historyId;
  }

  ReportCursor withClusterId(long newClusterId) {
    return new ReportCursor(
        reportSequences, settledEpoch, netCount, highestFillEpoch, historyId, newClusterId);
  }

  /** Returns why the cursor is invalid for a session with these IDs, or null. */
  @Nullable SessionError findError(long sessionHistoryId, long sessionClusterId) {
    if (!hasHistory()) {
      return null;
    }
    if (historyId != sessionHistoryId) {
      return SessionError.forChangedHistory(historyId, sessionHistoryId);
    }
    if (sessionClusterId == 0 || clusterId == 0 || clusterId == sessionClusterId) {
      return null;
    }
    return clusterId == UNKNOWN_CLUSTER_ID
        ? new SessionError(
            SessionError.Code.INVALID_CURSOR,
            "the cursor names no cluster; pass its cluster's cluster_id to ReportCursor.withOrigin")
        : SessionError.forOtherCluster(clusterId, sessionClusterId);
  }

  long getSettledEpoch() {
    return settledEpoch;
  }

  /** Returns the number of delivered nets of the epoch after {@link #getSettledEpoch()}. */
  long getNetCount() {
    return netCount;
  }

  long getHighestFillEpoch() {
    return highestFillEpoch;
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof ReportCursor other && toString().equals(other.toString());
  }

  @Override
  public int hashCode() {
    return toString().hashCode();
  }

  /** Returns a versioned, checksummed and URL-safe encoding. */
  @Override
  public String toString() {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(clusterId > 0 ? FORMAT_VERSION : FORMAT_WITHOUT_CLUSTER_ID);
    writer.writeVarInt(reportSequences.length);
    for (long sequence : reportSequences) {
      writer.writeSignedVarLong(sequence);
    }
    writer.writeSignedVarLong(settledEpoch);
    writer.writeVarLong(netCount);
    writer.writeVarLong(highestFillEpoch);
    writer.writeVarLong(historyId);
    if (clusterId > 0) {
      writer.writeVarLong(clusterId);
    }
    writer.writeInt(computeChecksum(writer.getArray(), writer.getLength()));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
