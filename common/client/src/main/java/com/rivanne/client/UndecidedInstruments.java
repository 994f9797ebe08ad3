package com.rivanne.client;

import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.ReferenceData;
import java.util.HashSet;
import java.util.Set;

/** The instruments of one shard for which a request has ended without a final result. */
final class UndecidedInstruments {
  private final Set<Integer> instrumentIds = new HashSet<>();
  private final int wildcardId;

  UndecidedInstruments(int shard) {
    wildcardId = ReferenceData.getWildcardId(shard);
  }

  boolean isEmpty() {
    return instrumentIds.isEmpty();
  }

  void addRequest(OrderRequest request) {
    instrumentIds.add(request.getInstrumentId());
  }

  /** Returns whether {@code request} would overtake an undecided one for any of its instruments. */
  boolean blocksRequest(OrderRequest request) {
    int id = request.getInstrumentId();
    return !isEmpty()
        && (id == wildcardId || instrumentIds.contains(id) || instrumentIds.contains(wildcardId));
  }
}
