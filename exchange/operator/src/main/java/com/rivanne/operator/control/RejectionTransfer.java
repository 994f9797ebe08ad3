package com.rivanne.operator.control;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ShardCommand.ImportRejections;
import com.rivanne.protocol.ReferenceRejection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Copies the rejections that shard 0 stored for unlisted instruments to the shards that are about
 * to open them. Shard 0 must have the listing, so that it stores no further ones. Idempotent.
 */
final class RejectionTransfer {
  private final List<ControlClient> clients;
  private final Map<Integer, InstrumentConfig> instrumentsById = new HashMap<>();
  // The command line resolves the letter case of a symbol once it is listed.
  private final Map<String, List<InstrumentConfig>> instrumentsByUpperCaseSymbol = new HashMap<>();

  /**
   * @param unopenedInstruments those of a {@link Listing} that their shards do not trade yet
   */
  RejectionTransfer(List<ControlClient> clients, List<InstrumentConfig> unopenedInstruments) {
    this.clients = clients;
    for (InstrumentConfig instrument : unopenedInstruments) {
      instrumentsById.put(instrument.id(), instrument);
      instrumentsByUpperCaseSymbol
          .computeIfAbsent(instrument.symbol().toUpperCase(Locale.ROOT), _ -> new ArrayList<>())
          .add(instrument);
    }
  }

  CompletableFuture<Void> copyRejections() {
    return instrumentsById.isEmpty() ? CompletableFuture.completedFuture(null) : copyPages(0);
  }

  private CompletableFuture<Void> copyPages(int firstIndex) {
    return clients
        .getFirst()
        .readRejections(firstIndex)
        .thenCompose(
            page ->
                page.rejections().isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : importRejections(page.rejections())
                        .thenCompose(_ -> copyPages(firstIndex + page.rejections().size())));
  }

  private CompletableFuture<Void> importRejections(List<ReferenceRejection> rejections) {
    Map<Integer, List<ReferenceRejection>> rejectionsByShard = new TreeMap<>();
    for (ReferenceRejection rejection : rejections) {
      for (InstrumentConfig instrument : findInstruments(rejection)) {
        rejectionsByShard
            .computeIfAbsent(instrument.shard(), _ -> new ArrayList<>())
            .add(rejection.withInstrumentId(instrument.id()));
      }
    }
    return ShardAnswers.collectAnswers(
            rejectionsByShard.keySet().stream().mapToInt(Integer::intValue),
            shard ->
                clients
                    .get(shard)
                    .submitCommand(
                        new ImportRejections(rejectionsByShard.getOrDefault(shard, List.of()))))
        .thenAccept(answers -> answers.requireAll(VenueControls.REPEAT_ADVICE));
  }

  private List<InstrumentConfig> findInstruments(ReferenceRejection rejection) {
    InstrumentConfig instrument = instrumentsById.get(rejection.instrumentId());
    return instrument != null
        ? List.of(instrument)
        : instrumentsByUpperCaseSymbol.getOrDefault(
            rejection.symbol().toUpperCase(Locale.ROOT), List.of());
  }
}
