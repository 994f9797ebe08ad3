package com.rivanne.operator.control;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.ControlResponse.Outcome;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.control.ShardCommand.ExtendListing;
import com.rivanne.cluster.control.ShardControls;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Changes and reads the controls of all shards. A change that fails or is interrupted may have
 * reached some of them, and repeating it completes it. Thread-safe.
 */
public final class VenueControls {
  public static final String REPEAT_ADVICE = "run the same command again to complete it";

  private static final int LISTING_SOURCE_COUNT = 3;

  private final OperatorSession session;
  private final List<ControlClient> clients;

  /** {@code timeout} is how long a shard that does not answer is retried. */
  public VenueControls(OperatorSession session, Duration timeout) {
    this.session = session;
    clients =
        IntStream.range(0, session.getConfig().getShardCount())
            .mapToObj(shard -> new ControlClient(session, shard, timeout))
            .toList();
  }

  /**
   * Returns the listing of the first of a few shards to answer, which has every firm and instrument
   * that has traded. It is empty if none answers.
   */
  public CompletableFuture<Listing> readListing() {
    CompletableFuture<Listing> listing = new CompletableFuture<>();
    var _ =
        ShardAnswers.collectAnswers(
                streamShards().limit(LISTING_SOURCE_COUNT),
                shard ->
                    clients
                        .get(shard)
                        .readControls()
                        .thenApply(controls -> listing.complete(controls.listing())))
            .whenComplete((_, _) -> listing.complete(Listing.EMPTY));
    return listing;
  }

  public CompletableFuture<ShardAnswers<Outcome>> submitCommand(ShardCommand command) {
    return submitCommand(streamShards(), command);
  }

  /** Sends the command for the IDs of {@code instruments}, and needs only their shards. */
  public CompletableFuture<ShardAnswers<Outcome>> changeInstruments(
      List<InstrumentConfig> instruments, Function<List<Integer>, ShardCommand> command) {
    return submitCommand(
        instruments.stream().mapToInt(InstrumentConfig::shard).distinct(),
        command.apply(listIds(instruments)));
  }

  /** Also covers the added instruments that this session's configuration lacks. */
  public CompletableFuture<ShardAnswers<Outcome>> changeAllInstruments(
      Function<List<Integer>, ShardCommand> command) {
    return ShardAnswers.collectAnswers(
        streamShards(), shard -> changeShardInstruments(clients.get(shard), command));
  }

  public CompletableFuture<ShardAnswers<Outcome>> readStates() {
    return ShardAnswers.collectAnswers(streamShards(), shard -> clients.get(shard).readState());
  }

  /**
   * Adds firms or instruments, and also opens any that an interrupted call has left. Needs every
   * shard.
   *
   * @param extension returns the new listing for the current one
   */
  public CompletableFuture<Listing> extendListing(UnaryOperator<Listing> extension) {
    return readStates()
        .thenApply(
            answers -> extension.apply(findCurrentListing(answers.requireAll("nothing was added"))))
        // The log of shard 0 decides between concurrent calls, which would assign the same IDs.
        .thenCompose(listing -> submitListing(IntStream.of(0), listing, false))
        .thenCompose(listing -> submitListing(streamShards().skip(1), listing, false))
        .thenCompose(listing -> submitListing(streamShards(), listing, true));
  }

  public static Listing findLatestListing(Collection<ShardControls> shards) {
    return shards.stream()
        .map(ShardControls::listing)
        .reduce(Listing.EMPTY, (latest, other) -> other.isExtensionOf(latest) ? other : latest);
  }

  private CompletableFuture<Outcome> changeShardInstruments(
      ControlClient client, Function<List<Integer>, ShardCommand> command) {
    return client
        .readControls()
        .thenApply(
            controls -> controls.listing().extendInstruments(session.getConfig().instruments()))
        .thenCompose(instruments -> client.submitCommand(command.apply(listIds(instruments))));
  }

  private static List<Integer> listIds(List<InstrumentConfig> instruments) {
    return instruments.stream().map(InstrumentConfig::id).toList();
  }

  /** Includes the instruments that only the configuration has, since gateways may use their IDs. */
  private Listing findCurrentListing(Collection<Outcome> shards) {
    Listing latest = findLatestListing(shards.stream().map(Outcome::controls).toList());
    List<InstrumentConfig> configured = session.getConfig().instruments();
    for (InstrumentConfig listed : latest.instruments()) {
      if (listed.id() < configured.size() && !configured.get(listed.id()).equals(listed)) {
        throw new OperatorException(
            "the instrument file has %s, but the cluster has %s; undo the edit of that file"
                .formatted(configured.get(listed.id()), listed));
      }
    }
    int listedCount =
        Math.max(
            latest.getInstrumentIdLimit(),
            shards.stream().mapToInt(Outcome::instrumentCount).sum());
    return new Listing(
        latest.firmCount(),
        Stream.concat(latest.instruments().stream(), configured.stream().skip(listedCount))
            .toList());
  }

  private CompletableFuture<Listing> submitListing(
      IntStream shards, Listing listing, boolean open) {
    return submitCommand(shards, new ExtendListing(listing, open))
        .thenApply(
            answers -> {
              for (Outcome outcome : answers.requireAll(REPEAT_ADVICE)) {
                if (!outcome.controls().listing().isExtensionOf(listing)) {
                  throw new OperatorException(
                      "another command has added firms or instruments meanwhile; " + REPEAT_ADVICE);
                }
              }
              return listing;
            });
  }

  private CompletableFuture<ShardAnswers<Outcome>> submitCommand(
      IntStream shards, ShardCommand command) {
    return ShardAnswers.collectAnswers(shards, shard -> clients.get(shard).submitCommand(command));
  }

  private IntStream streamShards() {
    return IntStream.range(0, clients.size());
  }
}
