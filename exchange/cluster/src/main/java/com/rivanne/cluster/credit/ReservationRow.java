package com.rivanne.cluster.credit;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The credit that one shard asks for or holds for one side of a firm, beyond its cap. Lists of rows
 * are in order of firm and side.
 *
 * @param requestedValue what a refused order would add, or 0
 * @param grantedValue what the ledger has granted, and no order has used
 * @param usedValue what orders have taken from the earlier grants
 */
public record ReservationRow(
    int firm, int side, long requestedValue, long grantedValue, long usedValue) {
  public static byte[] encodeRows(List<ReservationRow> rows) {
    ByteWriter writer = new ByteWriter();
    int previousFirm = 0;
    for (ReservationRow row : rows) {
      writer.writeVarInt(2 * (row.firm - previousFirm) + row.side);
      writer.writeVarLong(row.requestedValue);
      writer.writeVarLong(row.grantedValue);
      writer.writeVarLong(row.usedValue);
      previousFirm = row.firm;
    }
    return writer.toByteArray();
  }

  public static List<ReservationRow> decodeRows(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    List<ReservationRow> rows = new ArrayList<>();
    for (int firm = 0; reader.hasRemaining(); ) {
      int key = reader.readVarInt();
      firm += key / 2;
      rows.add(
          new ReservationRow(
              firm, key % 2, reader.readVarLong(), reader.readVarLong(), reader.readVarLong()));
    }
    return rows;
  }

  /** Returns whether an order of this row's side raises {@code exposure}. */
  public boolean raisesExposure(int exposure) {
    return exposure == ExposureRows.GROSS || exposure == ExposureRows.NET + side;
  }

  /** Returns whether the shard needs the firm's totals, to reject the orders that do not fit. */
  public boolean needsTotals() {
    return grantedValue == 0;
  }
}
