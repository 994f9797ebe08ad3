package com.rivanne.client;

import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The instruments of one shard for which a request has ended without a final result. */
final class UndecidedInstruments {
  private final Set<Integer> instrumentIds = new HashSet<>();
  private final int wildcardId;
  private final Map<Integer, Reason> undecidableReasons = new HashMap<>();

  UndecidedInstruments(int shard) {
    wildcardId = ReferenceData.getWildcardId(shard);
  }

  boolean isEmpty() {
    return instrumentIds.isEmpty();
  }

  void addRequest(OrderRequest request, Reason reason) {
    instrumentIds.add(request.getInstrumentId());
    if (reason.isUndecidable()) {
      undecidableReasons.putIfAbsent(request.getInstrumentId(), reason);
    }
  }

  /** Returns the reason of an undecidable request that blocks {@code request}, or the default. */
  Reason selectReason(OrderRequest request, Reason defaultReason) {
    int id = request.getInstrumentId();
    return id == wildcardId
        ? undecidableReasons.values().stream().findFirst().orElse(defaultReason)
        : undecidableReasons.getOrDefault(
            id, undecidableReasons.getOrDefault(wildcardId, defaultReason));
  }

  /** Returns whether {@code request} would overtake an undecided one for any of its instruments. */
  boolean blocksRequest(OrderRequest request) {
    int id = request.getInstrumentId();
    return !isEmpty()
        && (id == wildcardId || instrumentIds.contains(id) || instrumentIds.contains(wildcardId));
  }
}
