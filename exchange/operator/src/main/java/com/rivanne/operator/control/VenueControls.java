package com.rivanne.operator.control;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.ControlResponse.Outcome;
import com.rivanne.cluster.control.CreditLimits;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ListingException;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.control.ShardCommand.ExtendListing;
import com.rivanne.cluster.control.ShardCommand.SetCreditLimits;
import com.rivanne.cluster.control.ShardControls;
import com.rivanne.cluster.control.ShardListing;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Changes and reads the controls of all shards. A change that fails or is interrupted may have
 * reached some of them, and repeating it completes it. Thread-safe.
 */
public final class VenueControls {
  public static final String REPEAT_ADVICE = "run the same command again to complete it";

  private static final Duration COUNT_POLL_INTERVAL = Duration.ofMillis(50);
  // The count in progress, one that may have begun elsewhere, and one that follows the command.
  private static final int COUNTS_PER_LIMIT_CHANGE = 3;

  private final OperatorSession session;
  private final Duration timeout;
  private final List<ControlClient> clients;

  /** {@code timeout} is how long a shard that does not answer is retried. */
  public VenueControls(OperatorSession session, Duration timeout) {
    this.session = session;
    this.timeout = timeout;
    clients =
        IntStream.range(0, session.getConfig().getShardCount())
            .mapToObj(shard -> new ControlClient(session, shard, timeout))
            .toList();
  }

  /**
   * Brings the session's firms and instruments up to date, and fails if no shard answers. Any one
   * shard has all additions. After the first answer, the others have {@code gracePeriod} to check
   * their rows of the instrument file.
   */
  public CompletableFuture<Void> refreshListing(Duration gracePeriod) {
    CompletableFuture<Void> firstAnswer = new CompletableFuture<>();
    return ShardAnswers.collectAnswers(
            streamShards(),
            shard -> clients.get(shard).readState().thenApply(_ -> firstAnswer.complete(null)))
        .thenAccept(
            answers -> {
              if (answers.values().isEmpty()) {
                answers.requireAll("the list of firms and instruments needs one shard");
              }
            })
        .acceptEither(
            firstAnswer.thenCompose(_ -> AsyncLoop.waitFor(session.getEventLoop(), gracePeriod)),
            _ -> {});
  }

  public OperatorSession getSession() {
    return session;
  }

  /** Returns the configuration with the firms and instruments of all answers so far. */
  public ClusterConfig getConfig() {
    return session.getConfig();
  }

  public CompletableFuture<ShardAnswers<Outcome>> submitCommand(ShardCommand command) {
    return submitCommand(streamShards(), command);
  }

  /**
   * Sends the command for the IDs of {@code instruments}, and needs only their shards. Fails with a
   * {@link ListingException} if one is not open, since its shard would ignore the command.
   */
  public CompletableFuture<ShardAnswers<Outcome>> changeInstruments(
      List<InstrumentConfig> instruments, Function<List<Integer>, ShardCommand> command) {
    return changeSelection(
        instruments.stream().mapToInt(InstrumentConfig::shard).distinct(),
        listing -> selectOpenInstruments(instruments, listing),
        command);
  }

  /** Sends each shard the command for the IDs of its open instruments. */
  public CompletableFuture<ShardAnswers<Outcome>> changeAllInstruments(
      Function<List<Integer>, ShardCommand> command) {
    return changeSelection(streamShards(), ShardListing::openInstruments, command);
  }

  /**
   * Changes credit limits, and waits until every shard decides by a count of the exposures under
   * the new limits. Needs every shard and the ledger.
   */
  public CompletableFuture<CreditLimits> setCreditLimits(SetCreditLimits command) {
    return submitCommand(command)
        .thenCompose(
            answers -> {
              answers.requireAll("any other shard has applied it; " + REPEAT_ADVICE);
              return readStates();
            })
        .thenCompose(
            first ->
                awaitCreditCounts(
                    first, first, session.getEventLoop().getTimeNs() + timeout.toNanos()));
  }

  public CreditClient createCreditClient() {
    return new CreditClient(session, timeout);
  }

  public CompletableFuture<ShardAnswers<Outcome>> readStates() {
    return ShardAnswers.collectAnswers(streamShards(), shard -> clients.get(shard).readState());
  }

  /** Returns the latest listing of the shards that answer, or an empty one if none does. */
  public CompletableFuture<Listing> readListing() {
    return readStates()
        .thenApply(
            answers ->
                findLatestListing(
                    answers.values().values().stream().map(Outcome::controls).toList()));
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
        .thenCompose(this::distributeListing);
  }

  /**
   * Opens on every shard the firms and instruments that any shard lists, since a recovery or a
   * restore can leave an addition on only some. Needs every shard.
   */
  public CompletableFuture<Void> completeListing() {
    return readStates()
        .thenCompose(
            answers -> {
              Collection<Outcome> shards = answers.requireAll(REPEAT_ADVICE);
              Listing latest = findLatestListing(shards.stream().map(Outcome::controls).toList());
              return shards.stream().allMatch(shard -> hasOpened(shard.listing(), latest))
                  ? CompletableFuture.completedFuture(null)
                  : distributeListing(latest).thenAccept(_ -> {});
            });
  }

  /**
   * Ends the running auctions of {@code instruments}, or of all if that is null. Each result
   * follows the uncrosses of its shard, except for those that a halt suspends or that are still
   * postponed after {@code timeout}.
   */
  public CompletableFuture<ShardAnswers<AuctionEnder.Result>> endAuctions(
      @Nullable List<InstrumentConfig> instruments, Duration timeout) {
    IntStream shards =
        instruments == null
            ? streamShards()
            : instruments.stream().mapToInt(InstrumentConfig::shard).distinct();
    return ShardAnswers.collectAnswers(
        shards,
        shard ->
            new AuctionEnder(clients.get(shard), session.getEventLoop(), timeout)
                .endAuctions(
                    listing ->
                        listIds(
                            instruments == null
                                ? listing.openInstruments()
                                : selectOpenInstruments(instruments, listing))));
  }

  private CompletableFuture<CreditLimits> awaitCreditCounts(
      ShardAnswers<Outcome> first, ShardAnswers<Outcome> latest, long deadlineNs) {
    String advice =
        "the limits are stored, but the exposures are not counted yet; " + REPEAT_ADVICE;
    List<Outcome> before = List.copyOf(first.requireAll(advice));
    List<Outcome> after = List.copyOf(latest.requireAll(advice));
    if (IntStream.range(0, after.size())
        .allMatch(
            shard ->
                after.get(shard).creditLimits().isEmpty()
                    || after.get(shard).creditCount()
                        >= before.get(shard).creditCount() + COUNTS_PER_LIMIT_CHANGE)) {
      return CompletableFuture.completedFuture(after.getFirst().creditLimits());
    }
    if (session.getEventLoop().getTimeNs() - deadlineNs >= 0) {
      throw new OperatorException("the ledger's leader does not reach every shard: " + advice);
    }
    return AsyncLoop.waitFor(session.getEventLoop(), COUNT_POLL_INTERVAL)
        .thenCompose(_ -> readStates())
        .thenCompose(next -> awaitCreditCounts(first, next, deadlineNs));
  }

  private static boolean hasOpened(ShardListing shard, Listing listing) {
    return shard.additions().equals(listing)
        && shard.firmCount() >= listing.firmCount()
        && listing.instruments().stream()
            .filter(instrument -> instrument.shard() == shard.shard())
            .map(InstrumentConfig::id)
            .allMatch(new HashSet<>(listIds(shard.openInstruments()))::contains);
  }

  private CompletableFuture<Listing> distributeListing(Listing listing) {
    // The log of shard 0 decides between concurrent calls, which would assign the same IDs.
    return submitListing(IntStream.of(0), listing, false)
        .thenCompose(_ -> submitListing(streamShards().skip(1), listing, false))
        .thenCompose(_ -> readStates())
        .thenCompose(answers -> transferRejections(listing, answers.requireAll(REPEAT_ADVICE)))
        .thenCompose(_ -> submitListing(streamShards(), listing, true));
  }

  private CompletableFuture<Void> transferRejections(Listing listing, Collection<Outcome> shards) {
    Set<Integer> openIds = new HashSet<>();
    shards.forEach(shard -> openIds.addAll(listIds(shard.listing().openInstruments())));
    List<InstrumentConfig> unopened =
        listing.instruments().stream()
            .filter(instrument -> !openIds.contains(instrument.id()))
            .toList();
    return new RejectionTransfer(clients, unopened).copyRejections();
  }

  private static Listing findLatestListing(Collection<ShardControls> shards) {
    return shards.stream()
        .map(ShardControls::listing)
        .reduce(Listing.EMPTY, (latest, other) -> other.isExtensionOf(latest) ? other : latest);
  }

  private CompletableFuture<ShardAnswers<Outcome>> changeSelection(
      IntStream shards,
      Function<ShardListing, List<InstrumentConfig>> selection,
      Function<List<Integer>, ShardCommand> command) {
    return ShardAnswers.collectAnswers(
        shards,
        shard ->
            clients
                .get(shard)
                .readState()
                .thenApply(state -> command.apply(listIds(selection.apply(state.listing()))))
                .thenCompose(clients.get(shard)::submitCommand));
  }

  private static List<InstrumentConfig> selectOpenInstruments(
      List<InstrumentConfig> instruments, ShardListing listing) {
    Map<Integer, String> openSymbols = new HashMap<>();
    listing.openInstruments().forEach(open -> openSymbols.put(open.id(), open.symbol()));
    List<InstrumentConfig> selected =
        instruments.stream().filter(instrument -> instrument.shard() == listing.shard()).toList();
    for (InstrumentConfig instrument : selected) {
      if (!instrument.symbol().equals(openSymbols.get(instrument.id()))) {
        throw new ListingException(
            "%s is not open, so nothing changed on shard %d; complete its 'instrument add' first"
                .formatted(instrument.symbol(), listing.shard()));
      }
    }
    return selected;
  }

  private static List<Integer> listIds(List<InstrumentConfig> instruments) {
    return instruments.stream().map(InstrumentConfig::id).toList();
  }

  /** Includes the rows that were appended to the instrument file. */
  private Listing findCurrentListing(Collection<Outcome> shards) {
    Listing latest = findLatestListing(shards.stream().map(Outcome::controls).toList());
    List<InstrumentConfig> configured = session.getLocalInstruments();
    for (InstrumentConfig listed : latest.instruments()) {
      if (listed.id() < configured.size()
          && !configured.get(listed.id()).isSameInstrument(listed)) {
        throw new OperatorException(
            "the instrument file has %s, but the cluster has %s; undo the edit of that file"
                .formatted(configured.get(listed.id()), listed));
      }
    }
    int listedCount =
        Math.max(
            latest.getInstrumentIdLimit(),
            shards.stream().mapToInt(shard -> shard.listing().openInstruments().size()).sum());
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
