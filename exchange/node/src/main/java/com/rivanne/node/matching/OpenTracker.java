package com.rivanne.node.matching;

import com.rivanne.cluster.shard.DayNotice;
import com.rivanne.matching.ShardEntries;
import com.rivanne.matching.ShardState;
import com.rivanne.matching.TradingDays;
import com.rivanne.replication.Replica;
import java.util.concurrent.TimeUnit;

/** Tracks the ages of a replica's opens, also while it follows. Owned by the shard's event loop. */
final class OpenTracker {
  private static final long MIN_SHIFT_CHANGE_US = TimeUnit.MILLISECONDS.toMicros(100);
  private static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  private final ShardState state;
  private final OpenAge shardAge = new OpenAge();
  private final OpenAge venueAge = new OpenAge();
  private long nextProposalTimeNs;

  OpenTracker(ShardState state, long nowNs) {
    nextProposalTimeNs = nowNs;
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

  /** Replicates a step of the clock since the open, so that it outlives this leader's process. */
  void proposeShift(MatchingContext context, Replica replica) {
    TradingDays days = state.getDays();
    long storedShiftUs = days.getOpenShiftUs();
    if (shardAge.getDay() <= 1
        || context.loop().getTimeNs() - nextProposalTimeNs < 0
        // A replica that has replayed the open may not have seen the stored step.
        || (storedShiftUs != 0 && !shardAge.isOpenedLocally())) {
      return;
    }
    // Stores a jump forward before the stamps follow it, because a restart would adopt it at once.
    OpenAge.Reading now = createReading(context, context.clock().getTimeUs(context.loop()));
    long shiftUs = shardAge.computeShiftUs(days.getOpenTimeUs(), now);
    if (Math.abs(shiftUs - storedShiftUs) >= MIN_SHIFT_CHANGE_US
        && context.clock().isConfirmed(now.wallTimeUs(), context.loop())) {
      replica.proposeEntry(ShardEntries.encodeSetOpenShift(shardAge.getDay(), shiftUs));
      nextProposalTimeNs = now.monotonicTimeNs() + RETRY_DELAY_NS;
    }
  }

  DayNotice createNotice(MatchingContext context, int shard) {
    recordOpens(context, /* isOwnProposal= */ false);
    TradingDays days = state.getDays();
    OpenAge.Reading now = readClocks(context);
    OpenAge.Bounds shardBounds =
        shardAge.computeBounds(days.getOpenTimeUs(), days.getOpenShiftUs(), now);
    // The venue's open has no stored shift, so after a step only 0 is a lower bound.
    long venueAgeUs =
        days.getOpenShiftUs() == 0
            ? venueAge.computeBounds(days.getVenueOpenTimeUs(), 0, now).minUs()
            : 0;
    return new DayNotice(
        shard,
        days.getVenueDay(),
        state.getHistory().getDays().getArchivedSequence(),
        venueAgeUs,
        days.getOpenDay(),
        shardBounds.minUs(),
        shardBounds.maxUs() - shardBounds.minUs());
  }

  private OpenAge.Reading readClocks(MatchingContext context) {
    return createReading(context, context.getStampTimeUs());
  }

  private OpenAge.Reading createReading(MatchingContext context, long timeUs) {
    return new OpenAge.Reading(timeUs, context.loop().getTimeNs(), state.isFarAheadOf(timeUs));
  }
}
