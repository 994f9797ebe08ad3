package com.rivanne.matching;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.Listing;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceRejection;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides on shard 0 whether a request for an instrument that its sender does not know is rejected.
 * The log orders each decision with the addition of that instrument. Owned by the shard's event
 * loop.
 */
public final class UnlistedInstruments {
  private final ReferenceRejections rejections;
  private final CommandProcessor commands;
  private final TradingDays days;
  private int indexedInstrumentCount;
  private Set<String> addedSymbols = Set.of();

  UnlistedInstruments(ReferenceRejections rejections, CommandProcessor commands, TradingDays days) {
    this.rejections = rejections;
    this.commands = commands;
    this.days = days;
  }

  /**
   * Returns the reason that {@code Query.forRejection} describes, or null if it needs the entry of
   * {@link ShardEntries#encodeRejection} first.
   */
  public @Nullable Reason findDecision(ReferenceRejection rejection) {
    if (isAdded(rejection)) {
      return Reason.NONE;
    }
    if (rejections.coversRejection(extendToOpenDay(rejection))) {
      return Reason.UNKNOWN_INSTRUMENT;
    }
    return rejections.hasQuota(rejection, days.getOpenDay()) ? null : Reason.RATE_LIMITED;
  }

  void applyRejection(ReferenceRejection rejection) {
    if (!isAdded(rejection)) {
      rejections.tryAddRejection(extendToOpenDay(rejection), days.getOpenDay());
    }
  }

  private ReferenceRejection extendToOpenDay(ReferenceRejection rejection) {
    return rejection.extendTo(days.getOpenDay(), rejection.transactTimeUs());
  }

  /** Every gateway knows the initial instruments, and asks about none of them. */
  private boolean isAdded(ReferenceRejection rejection) {
    Listing listing = commands.getControls().listing();
    if (rejection.instrumentId() != ReferenceRejection.BY_SYMBOL) {
      return rejection.instrumentId() < listing.getInstrumentIdLimit();
    }
    if (indexedInstrumentCount != listing.instruments().size()) {
      indexedInstrumentCount = listing.instruments().size();
      addedSymbols =
          listing.instruments().stream().map(InstrumentConfig::symbol).collect(Collectors.toSet());
    }
    return addedSymbols.contains(rejection.symbol());
  }
}
