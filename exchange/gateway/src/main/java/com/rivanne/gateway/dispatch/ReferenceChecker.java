package com.rivanne.gateway.dispatch;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.gateway.request.QueryRouter;
import com.rivanne.gateway.session.Session;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.ReferenceRejection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the firm and instrument of a request. A gateway itself rejects only those that no addition
 * can create. A shard must store any other such rejection first. Loop-owned.
 */
final class ReferenceChecker {
  private final LoopContext context;
  private final QueryRouter queries;
  private final Map<String, Integer> shardsBySymbol = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private @Nullable ReferenceData indexedListing;

  ReferenceChecker(LoopContext context, QueryRouter queries) {
    this.context = context;
    this.queries = queries;
  }

  /** Returns {@link Reason#NONE} if {@code session} may act for {@code firm}, listed or not. */
  static Reason authorizeFirm(Session session, int firm) {
    if (firm < 1 || firm > ClusterConfig.MAX_FIRM_COUNT) {
      return Reason.UNKNOWN_FIRM;
    }
    return session.getPermittedFirms().contains(firm) ? Reason.NONE : Reason.NOT_AUTHORIZED;
  }

  /**
   * Calls {@code callback} once, unless {@code session} closes: with {@link Reason#NONE} if the
   * listing has the instrument by then, or else with the result of the request.
   *
   * @param rejection null if no addition can list the instrument
   */
  void rejectIfUnlisted(
      Session session, @Nullable ReferenceRejection rejection, Consumer<Reason> callback) {
    if (rejection == null || rejection.instrumentId() >= ReferenceData.MAX_INSTRUMENT_COUNT) {
      callback.accept(Reason.UNKNOWN_INSTRUMENT);
    } else if (isListed(rejection)) {
      callback.accept(Reason.NONE);
    } else {
      queries.storeRejection(
          session,
          rejection,
          selectShard(rejection),
          reason -> {
            if (!session.isClosed()) {
              callback.accept(
                  reason == Reason.NONE && !isListed(rejection) ? Reason.NO_LEADER : reason);
            }
          });
    }
  }

  /** A rejection holds for any letter case, so the shard of a listed spelling must store it. */
  @SuppressWarnings("ReferenceEquality")
  private int selectShard(ReferenceRejection rejection) {
    ReferenceData listing = context.referenceData();
    if (listing != indexedListing) {
      indexedListing = listing;
      shardsBySymbol.clear();
      listing
          .getInstruments()
          .forEach(instrument -> shardsBySymbol.put(instrument.symbol(), instrument.shard()));
    }
    return shardsBySymbol.getOrDefault(rejection.symbol(), 0);
  }

  private boolean isListed(ReferenceRejection rejection) {
    ReferenceData listing = context.referenceData();
    return listing.hasInstrument(rejection.instrumentId())
        || listing.findInstrument(rejection.symbol()) != null;
  }
}
