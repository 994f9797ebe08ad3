package com.rivanne.gateway.session;

import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.protocol.wire.PackedNets;
import com.rivanne.transport.Connection;

/** Writes one firm's nets of an epoch to a client's connection. */
final class NetsEncoder {
  private static final int MAX_NETS_PER_EXTENSION = 32;

  private NetsEncoder() {}

  /** Sends the rows of the firm at whose start {@code rows} stands, and returns their number. */
  static int sendNets(
      Connection connection,
      MessageEncoder encoder,
      boolean acceptsPacked,
      long epoch,
      NetsReader rows) {
    int rowCount = 0;
    boolean hasRow = rows.nextRow();
    while (hasRow) {
      if (acceptsPacked && canPackNet(rows)) {
        ByteWriter frame = connection.beginOrExtendFrame(PackedNets.MESSAGE_HEADER);
        do {
          PackedNets.writeNet(frame, epoch, rows.getFirm(), rows.getAsset(), rows.getChangeLow());
          hasRow = rows.nextRow();
        } while (++rowCount % MAX_NETS_PER_EXTENSION != 0 && hasRow && canPackNet(rows));
      } else {
        encoder.writeNet(
            connection.beginFrame(),
            epoch,
            rows.getFirm(),
            rows.getAsset(),
            rows.getChangeHigh(),
            rows.getChangeLow());
        hasRow = rows.nextRow();
        rowCount++;
      }
      connection.endLowPriorityFrame();
    }
    return rowCount;
  }

  private static boolean canPackNet(NetsReader rows) {
    return PackedNets.canPack(rows.getChangeHigh(), rows.getChangeLow());
  }
}
