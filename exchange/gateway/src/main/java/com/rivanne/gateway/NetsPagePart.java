package com.rivanne.gateway;

import com.rivanne.cluster.ledger.EpochSlice;
import com.rivanne.cluster.ledger.NetsPage;
import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.cluster.ledger.NetsReader;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows of whole firms of one epoch, which a loop delivers in one iteration.
 *
 * @param next the position before which this part and those before it hold all of the page's rows
 */
@SuppressWarnings("ArrayRecordComponent")
record NetsPagePart(long epoch, byte[] rows, int offset, int length, NetsPosition next) {
  /** Returns at least one part. Each ends with the first firm that reaches {@code targetBytes}. */
  static List<NetsPagePart> splitPage(NetsPage page, int targetBytes) {
    List<EpochSlice> slices = page.slices();
    if (slices.isEmpty()) {
      return List.of(new NetsPagePart(page.next().epoch(), new byte[0], 0, 0, page.next()));
    }
    List<NetsPagePart> parts = new ArrayList<>();
    NetsReader reader = new NetsReader();
    for (int index = 0; index < slices.size(); index++) {
      long epoch = slices.get(index).epoch();
      byte[] rows = slices.get(index).rows();
      int offset = 0;
      reader.wrap(rows);
      while (rows.length - offset > targetBytes && reader.nextFirm()) {
        int length = reader.getGroupOffset() - offset;
        if (length >= targetBytes) {
          NetsPosition next = new NetsPosition(epoch, reader.getFirm());
          parts.add(new NetsPagePart(epoch, rows, offset, length, next));
          offset += length;
        }
      }
      NetsPosition next =
          index + 1 < slices.size()
              ? NetsPosition.atStartOf(slices.get(index + 1).epoch())
              : page.next();
      parts.add(new NetsPagePart(epoch, rows, offset, rows.length - offset, next));
    }
    return parts;
  }
}
