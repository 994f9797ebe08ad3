package com.rivanne.matching;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.Listing;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceRejection;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides on shard 0 whether a request for an instrument that its sender does not know is rejected.
 * The log orders each decision with the addition of that instrument. If an instrument has the
 * symbol in another letter case, its shard decides instead, and stores the rejection for that
 * instrument. Owned by the shard's event loop.
 */
public final class UnlistedInstruments {
  private final ReferenceRejections rejections;
  private final CommandProcessor commands;
  private final TradingDays days;
  private final Set<String> addedSymbols = new HashSet<>();
  private final Set<String> addedSymbolsInAnyCase = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private int indexedInstrumentCount;

  UnlistedInstruments(ReferenceRejections rejections, CommandProcessor commands, TradingDays days) {
    this.rejections = rejections;
    this.commands = commands;
    this.days = days;
  }

  /**
   * Returns the reason that {@code Query.forRejection} describes, or null if it needs the entry of
   * {@link ShardEntries#encodeRejection} first.
   */
  public @Nullable Reason findDecision(ReferenceRejection requested) {
    ReferenceRejection rejection = resolveLetterCase(requested);
    if (rejection.equals(requested) && isAdded(rejection)) {
      return Reason.NONE;
    }
    if (rejections.coversRejection(extendToOpenDay(rejection))) {
      return Reason.UNKNOWN_INSTRUMENT;
    }
    return rejections.hasQuota(rejection, days.getOpenDay()) ? null : Reason.RATE_LIMITED;
  }

  void applyRejection(ReferenceRejection requested) {
    ReferenceRejection rejection = resolveLetterCase(requested);
    if (!rejection.equals(requested) || !isAdded(rejection)) {
      rejections.tryAddRejection(extendToOpenDay(rejection), days.getOpenDay());
    }
  }

  /** Returns the rejection for this shard's instrument that has the symbol in another case. */
  private ReferenceRejection resolveLetterCase(ReferenceRejection rejection) {
    if (!days.hasVersion6Rules()) {
      return rejection;
    }
    return commands.getListing().openInstruments().stream()
        .filter(instrument -> instrument.symbol().equalsIgnoreCase(rejection.symbol()))
        .findFirst()
        .filter(instrument -> !instrument.symbol().equals(rejection.symbol()))
        .map(instrument -> rejection.withListedInstrument(instrument.id()))
        .orElse(rejection);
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
      addedSymbols.clear();
      addedSymbolsInAnyCase.clear();
      listing.instruments().stream().map(InstrumentConfig::symbol).forEach(addedSymbols::add);
      addedSymbolsInAnyCase.addAll(addedSymbols);
    }
    // The addition has copied the rejections, so a later one would not bind the instrument.
    return (days.hasVersion6Rules() ? addedSymbolsInAnyCase : addedSymbols)
        .contains(rejection.symbol());
  }
}
