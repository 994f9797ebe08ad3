package com.rivanne.web.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.operator.read.FillPager.Position;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.web.server.WebException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * The text form of a {@link FillPager}'s position. Its checksum covers the cluster and the firm.
 */
record FillCursors(ClusterConfig cluster, int firm, long historyId) {
  private static final int VERSION = 3;

  String formatCursor(Position position) {
    return encodeCursor(VERSION, historyId, position);
  }

  private String encodeCursor(int version, long cursorHistoryId, Position position) {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(version);
    if (version >= 2) {
      writer.writeVarLong(cursorHistoryId);
    }
    if (version >= 3) {
      writer.writeVarLong(position.firstEpoch());
    }
    position
        .sequences()
        .forEach(sequence -> writer.writeVarLong(sequence - getMinSequence(version)));
    CRC32C checksum = new CRC32C();
    checksum.update((cluster.clusterId() + "/" + firm).getBytes(UTF_8));
    checksum.update(writer.toByteArray());
    writer.writeInt((int) checksum.getValue());
    return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
  }

  private static long getMinSequence(int version) {
    return version >= 3 ? Position.NOT_STARTED : 0;
  }

  Position parseCursor(String cursor) {
    try {
      ByteReader reader = new ByteReader(Base64.getUrlDecoder().decode(cursor));
      int version = FormatVersions.readVersion(reader, 1, VERSION, "fill cursor");
      long cursorHistoryId = version >= 2 ? reader.readVarLong() : 0;
      long firstEpoch = version >= 3 ? reader.readVarLong() : 1;
      long minSequence = getMinSequence(version);
      long[] sequences = new long[cluster.getShardCount()];
      Arrays.setAll(sequences, _ -> reader.readVarLong() + minSequence);
      Position position = new Position(firstEpoch, Arrays.stream(sequences).boxed().toList());
      if (firstEpoch < 1
          || Arrays.stream(sequences).anyMatch(sequence -> sequence < minSequence)
          || !encodeCursor(version, cursorHistoryId, position).equals(cursor)) {
        throw new MalformedDataException("invalid position or checksum");
      }
      if (cursorHistoryId != historyId) {
        throw new WebException(
            HttpResponseStatus.CONFLICT,
            SessionError.forChangedHistory(cursorHistoryId, historyId).message());
      }
      return position;
    } catch (MalformedDataException | IllegalArgumentException exception) {
      throw WebException.ofBadRequest(
          "cursor is not a next_cursor of firm "
              + firm
              + " on this cluster: "
              + exception.getMessage());
    }
  }
}
