package com.rivanne.history;

import com.rivanne.protocol.ClientOrderId;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The uses of one firm's client order ID on every instrument, for each block that has been decoded.
 * The searches of one query share it. Used by one thread at a time.
 */
final class BlockUses {
  private final int firm;
  private final ClientOrderId id;
  private final Map<Long, Map<Integer, FirstUse>> usesByBlock = new HashMap<>();

  BlockUses(int firm, ClientOrderId id) {
    this.firm = firm;
    this.id = new ClientOrderId().copyFrom(id);
  }

  boolean canServe(int otherFirm, ClientOrderId otherId) {
    return otherFirm == firm && otherId.equals(id);
  }

  /** Returns the use on {@code instrumentId} in the first block of {@code block}, or null. */
  @Nullable FirstUse findUse(BlockRange block, int day, int instrumentId) {
    return usesByBlock
        .computeIfAbsent(block.firstBlock(), _ -> readUses(block, day))
        .get(instrumentId);
  }

  private Map<Integer, FirstUse> readUses(BlockRange block, int day) {
    Map<Integer, FirstUse> uses = new HashMap<>();
    block.visitRequests(
        firm,
        id::equals,
        event -> {
          FirstUse use = FirstUse.findInEvent(event, day, firm, id);
          if (use != null) {
            uses.putIfAbsent(event.request.getInstrumentId(), use);
          }
          return true;
        });
    return uses;
  }
}
