package com.rivanne.node.matching;

import com.rivanne.cluster.shard.DayNotice;
import com.rivanne.matching.ShardState;
import com.rivanne.matching.TradingDays;

/** Tracks the ages of a replica's opens, also while it follows. Owned by the shard's event loop. */
final class OpenTracker {
  private final ShardState state;
  private final OpenAge shardAge = new OpenAge();
  private final OpenAge venueAge = new OpenAge();

  OpenTracker(ShardState state) {
    this.state = state;
  }

  /** Call after each entry. {@code isOwnProposal} is true for one of the term that is led here. */
  void recordOpens(MatchingContext context, boolean isOwnProposal) {
    TradingDays days = state.getDays();
    if (shardAge.getDay() != days.getOpenDay()) {
      shardAge.recordOpen(
          days.getOpenDay(), days.getOpenTimeUs(), readClocks(context), isOwnProposal);
    }
    if (venueAge.getDay() != days.getVenueDay()) {
      venueAge.recordOpen(
          days.getVenueDay(), days.getVenueOpenTimeUs(), readClocks(context), isOwnProposal);
    }
  }

  DayNotice createNotice(MatchingContext context, int shard) {
    recordOpens(context, /* isOwnProposal= */ false);
    TradingDays days = state.getDays();
    OpenAge.Reading now = readClocks(context);
    OpenAge.Bounds shardBounds = shardAge.computeBounds(days.getOpenTimeUs(), now);
    return new DayNotice(
        shard,
        days.getVenueDay(),
        state.getHistory().getDays().getArchivedSequence(),
        venueAge.computeBounds(days.getVenueOpenTimeUs(), now).minUs(),
        days.getOpenDay(),
        shardBounds.minUs(),
        shardBounds.maxUs() - shardBounds.minUs());
  }

  private OpenAge.Reading readClocks(MatchingContext context) {
    long timeUs = context.getStampTimeUs();
    return new OpenAge.Reading(timeUs, context.loop().getTimeNs(), state.isFarAheadOf(timeUs));
  }
}
