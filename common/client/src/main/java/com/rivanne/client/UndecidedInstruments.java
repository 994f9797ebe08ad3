package com.rivanne.client;

import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The instruments of one shard for which a request has ended without a final result. Such a request
 * blocks only those of its instruments from its sequence on.
 */
final class UndecidedInstruments {
  private final Map<Integer, Blocker> blockers = new HashMap<>();
  private final int wildcardId;

  /** The first undecided sequence of an instrument, and the first undecidable reason, if any. */
  private record Blocker(long sequence, @Nullable Reason undecidableReason) {
    Blocker mergeWith(Blocker other) {
      return new Blocker(
          Math.min(sequence, other.sequence),
          undecidableReason == null ? other.undecidableReason : undecidableReason);
    }
  }

  UndecidedInstruments(int shard) {
    wildcardId = ReferenceData.getWildcardId(shard);
  }

  boolean isEmpty() {
    return blockers.isEmpty();
  }

  void addRequest(OrderRequest request, long sequence, Reason reason) {
    blockers.merge(
        request.getInstrumentId(),
        new Blocker(sequence, reason.isUndecidable() ? reason : null),
        Blocker::mergeWith);
  }

  /** Returns the reason of an undecidable request that blocks {@code request}, or the default. */
  Reason selectReason(OrderRequest request, long sequence, Reason defaultReason) {
    return findBlockers(request, sequence)
        .flatMap(blocker -> Stream.ofNullable(blocker.undecidableReason()))
        .findFirst()
        .orElse(defaultReason);
  }

  /** Returns whether {@code request} would overtake an undecided one for any of its instruments. */
  boolean blocksRequest(OrderRequest request, long sequence) {
    return !isEmpty() && findBlockers(request, sequence).findAny().isPresent();
  }

  private Stream<Blocker> findBlockers(OrderRequest request, long sequence) {
    int id = request.getInstrumentId();
    Stream<Blocker> candidates =
        id == wildcardId
            ? blockers.values().stream()
            : Stream.of(id, wildcardId).flatMap(key -> Stream.ofNullable(blockers.get(key)));
    return candidates.filter(blocker -> blocker.sequence() <= sequence);
  }
}
