package com.rivanne.gateway.feed;

import com.rivanne.cluster.ledger.EpochSlice;
import com.rivanne.cluster.ledger.NetsPage;
import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.cluster.ledger.NetsReader;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The rows of whole firms of one epoch, which a loop delivers in one iteration.
 *
 * @param next the position before which this part and those before it hold all of the page's rows
 */
@SuppressWarnings("ArrayRecordComponent")
record NetsPagePart(long epoch, byte[] rows, int offset, int length, NetsPosition next) {
  /** Returns one part for each epoch of {@code page}, and at least one. */
  static List<NetsPagePart> splitPage(NetsPage page) {
    List<EpochSlice> slices = page.slices();
    if (slices.isEmpty()) {
      return List.of(new NetsPagePart(page.next().epoch(), new byte[0], 0, 0, page.next()));
    }
    List<NetsPagePart> parts = new ArrayList<>();
    for (int index = 0; index < slices.size(); index++) {
      byte[] rows = slices.get(index).rows();
      NetsPosition next =
          index + 1 < slices.size()
              ? NetsPosition.atStartOf(slices.get(index + 1).epoch())
              : page.next();
      parts.add(new NetsPagePart(slices.get(index).epoch(), rows, 0, rows.length, next));
    }
    return parts;
  }

  /** Removes the first of {@code parts}, up to the first firm that reaches {@code targetBytes}. */
  static NetsPagePart removePrefix(Deque<NetsPagePart> parts, int targetBytes) {
    NetsPagePart part = parts.removeFirst();
    NetsReader reader = new NetsReader().wrap(part.rows, part.offset, part.length);
    while (part.length > targetBytes && reader.nextFirm()) {
      int length = reader.getGroupOffset() - part.offset;
      if (length >= targetBytes) {
        parts.addFirst(
            new NetsPagePart(
                part.epoch, part.rows, part.offset + length, part.length - length, part.next));
        NetsPosition next = new NetsPosition(part.epoch, reader.getFirm());
        return new NetsPagePart(part.epoch, part.rows, part.offset, length, next);
      }
    }
    return part;
  }
}
