package com.rivanne.history.column;

import com.rivanne.protocol.ClientOrderId;
import java.util.function.Predicate;

/**
 * Finds an ID in a list that {@link IdColumnWriter} packed, and decodes only the IDs of its firm.
 * Reusable and not thread-safe.
 */
public final class IdColumnSearch {
  public static final int NOT_FOUND = -1;

  private final LatestIds latestIds = new LatestIds();
  private final byte[] text = new byte[ClientOrderId.MAX_LENGTH];

  /**
   * Returns the first index from {@code fromIndex} on with an ID of {@code firm} that satisfies
   * {@code condition}, or NOT_FOUND. Leaves that ID in {@code id}, and consumes {@code list}.
   */
  public int findId(
      IdColumns list,
      int firm,
      int fromIndex,
      Predicate<ClientOrderId> condition,
      ClientOrderId id) {
    latestIds.clear();
    int firstNumberCount = 0;
    int changeCount = 0;
    long number = 0;
    for (int index = 0; list.firms().hasValue(); index++) {
      long flaggedFirm = list.firms().readValue();
      int listedFirm = (int) flaggedFirm;
      int hitCount = 0;
      if (flaggedFirm < IdColumnWriter.TEXT_FLAG) {
        int listedSlot = LatestIds.getSlot(listedFirm);
        hitCount = latestIds.countHits(listedSlot, listedFirm);
        latestIds.setId(listedSlot, listedFirm, 0);
        changeCount += hitCount;
        firstNumberCount += 1 - hitCount;
      }
      if (listedFirm != firm) {
        continue;
      }
      if (flaggedFirm >= IdColumnWriter.TEXT_FLAG) {
        loadText(list, index - firstNumberCount - changeCount, id);
      } else {
        number =
            hitCount == 0
                ? list.firstNumbers().readValueAt(firstNumberCount - 1)
                : IdColumns.addChange(number, list.numberChanges().readValueAt(changeCount - 1));
        id.setNumber(number);
      }
      if (index >= fromIndex && condition.test(id)) {
        return index;
      }
    }
    return NOT_FOUND;
  }

  private void loadText(IdColumns list, int textIndex, ClientOrderId id) {
    int length = 0;
    while (list.prefixLengths().getIndex() <= textIndex) {
      int prefixLength = (int) list.prefixLengths().readValue();
      int suffixLength = (int) list.suffixLengths().readValue();
      list.suffixes().readBytes(text, prefixLength, suffixLength);
      length = prefixLength + suffixLength;
    }
    if (length == 0) {
      id.clear();
    } else {
      id.setText(text, 0, length);
    }
  }
}
