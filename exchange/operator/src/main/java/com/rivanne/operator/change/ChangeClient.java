package com.rivanne.operator.change;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.ChangeCommand;
import com.rivanne.cluster.control.ChangeCommand.SubmitChange;
import com.rivanne.cluster.control.ChangeCommand.WithdrawChange;
import com.rivanne.cluster.control.ChangeRecord;
import com.rivanne.cluster.control.ChangeRecord.State;
import com.rivanne.cluster.control.InstrumentChange;
import com.rivanne.cluster.control.ShardChanges;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.control.ControlClient;
import com.rivanne.operator.read.LedgerClient;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Submits, withdraws and lists instrument changes. A call checks every shard before it changes any.
 * One that fails with an {@link OperatorException} may have reached some, and repeating it
 * completes it. Thread-safe.
 */
public final class ChangeClient {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final OperatorSession session;
  private final List<ControlClient> shards;
  private final LedgerClient ledger;

  /** The request is invalid, and no shard has been asked to change. */
  public static final class RefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private RefusedException(String problem) {
      super(problem + "; nothing was changed");
    }
  }

  /** One shard's part of a call. */
  private record Part(ControlClient shard, ChangeCommand command, List<Integer> instrumentIds) {}

  /** {@code timeout} is how long a shard or the ledger that does not answer is retried. */
  public ChangeClient(OperatorSession session, Duration timeout) {
    this.session = session;
    ledger = new LedgerClient(session, timeout);
    shards =
        IntStream.range(0, session.getConfig().getShardCount())
            .mapToObj(shard -> new ControlClient(session, shard, timeout))
            .toList();
  }

  /**
   * Returns the changes of all shards, by day and instrument. The session then has their symbols.
   */
  public CompletableFuture<List<ChangeRecord>> listChanges() {
    return AsyncLoop.collectAll(shards.stream().map(ControlClient::readChanges).toList())
        .thenCompose(answers -> shards.getFirst().readState().thenApply(_ -> answers))
        .thenApply(answers -> sortRecords(answers.stream().map(ShardChanges::records).toList()));
  }

  /**
   * Returns the records once each is scheduled, waits for the reopening of the venue, or is in
   * force with its transfers settled.
   */
  public CompletableFuture<List<ChangeRecord>> submitChange(
      List<InstrumentConfig> instruments, InstrumentChange change) {
    return runParts(instruments, change.id(), ids -> new SubmitChange(ids, change))
        .thenCompose(records -> awaitTransfers(records).thenApply(_ -> records));
  }

  public CompletableFuture<List<ChangeRecord>> withdrawChange(
      List<InstrumentConfig> instruments, String changeId) {
    return runParts(instruments, changeId, ids -> new WithdrawChange(ids, changeId));
  }

  private CompletableFuture<List<ChangeRecord>> runParts(
      List<InstrumentConfig> instruments,
      String changeId,
      Function<List<Integer>, ChangeCommand> commandFactory) {
    List<Part> parts =
        instruments.stream()
            .distinct()
            .collect(
                Collectors.groupingBy(
                    InstrumentConfig::shard,
                    TreeMap::new,
                    Collectors.mapping(InstrumentConfig::id, Collectors.toList())))
            .entrySet()
            .stream()
            .map(
                group ->
                    new Part(
                        shards.get(group.getKey()),
                        commandFactory.apply(group.getValue()),
                        group.getValue()))
            .toList();
    return AsyncLoop.collectAll(parts.stream().map(this::checkPart).toList())
        .thenCompose(
            _ -> AsyncLoop.collectAll(parts.stream().map(part -> runPart(part, changeId)).toList()))
        .thenApply(ChangeClient::sortRecords);
  }

  private CompletableFuture<Void> checkPart(Part part) {
    return part.shard()
        .readChanges()
        .thenAccept(
            current -> {
              String problem = findProblem(part.command(), current);
              if (problem != null) {
                throw new RefusedException(problem);
              }
            });
  }

  private CompletableFuture<List<ChangeRecord>> runPart(Part part, String changeId) {
    CompletableFuture<List<ChangeRecord>> result = new CompletableFuture<>();
    return part.shard()
        .submitCommand(part.command())
        .thenCompose(
            _ ->
                AsyncLoop.repeatStep(
                    session.getEventLoop(),
                    () ->
                        part.shard()
                            .readChanges()
                            .thenCompose(current -> pollPart(part, changeId, current, result))))
        .thenCompose(_ -> result);
  }

  /** Completes {@code result} unless a split is adjusting, and returns whether to poll again. */
  private CompletableFuture<Boolean> pollPart(
      Part part,
      String changeId,
      ShardChanges current,
      CompletableFuture<List<ChangeRecord>> result) {
    Map<Integer, ChangeRecord> recordsByInstrument = current.selectRecords(changeId);
    String problem = findProblem(part.command(), current);
    if (problem != null || !recordsByInstrument.keySet().containsAll(part.instrumentIds())) {
      throw new OperatorException(
          (problem == null ? "a shard has lost the change" : problem)
              + "; this arose during the command, so see 'rivanne instrument changes'");
    }
    List<ChangeRecord> records =
        part.instrumentIds().stream().map(recordsByInstrument::get).toList();
    if (records.stream().noneMatch(record -> record.state() == State.ADJUSTING)) {
      result.complete(records);
      return CompletableFuture.completedFuture(false);
    }
    // The read fails the call if the ledger has no leader, for which a split waits.
    return ledger
        .updateAccess(null)
        .thenCompose(
            access -> {
              if (access.closed()) {
                result.complete(records);
                return CompletableFuture.completedFuture(false);
              }
              return AsyncLoop.waitFor(session.getEventLoop(), POLL_INTERVAL).thenApply(_ -> true);
            });
  }

  private CompletableFuture<Void> awaitTransfers(List<ChangeRecord> records) {
    long lastEpoch =
        records.stream()
            .filter(record -> record.change().terms() instanceof InstrumentChange.Split)
            .mapToLong(ChangeRecord::epoch)
            .max()
            .orElse(0);
    return lastEpoch == 0
        ? CompletableFuture.completedFuture(null)
        : ledger.waitUntilSettled(lastEpoch, session.getEventLoop(), _ -> {});
  }

  private @Nullable String findProblem(ChangeCommand command, ShardChanges current) {
    if (command instanceof SubmitChange submission) {
      return current.findProblem(submission, this::getSymbol);
    }
    WithdrawChange withdrawal = (WithdrawChange) command;
    Map<Integer, ChangeRecord> records = current.selectRecords(withdrawal.changeId());
    for (int instrumentId : withdrawal.instrumentIds()) {
      ChangeRecord record = records.get(instrumentId);
      if (record == null) {
        return getSymbol(instrumentId)
            + " has no change with the ID '"
            + withdrawal.changeId()
            + "'";
      }
      if (record.state() != State.SCHEDULED && record.state() != State.WITHDRAWN) {
        return "the change '%s' of %s is already %s"
            .formatted(withdrawal.changeId(), getSymbol(instrumentId), record.state().getLabel());
      }
    }
    return null;
  }

  private String getSymbol(int instrumentId) {
    return session.getConfig().instruments().get(instrumentId).symbol();
  }

  private static List<ChangeRecord> sortRecords(List<List<ChangeRecord>> recordsByShard) {
    return recordsByShard.stream()
        .flatMap(List::stream)
        .sorted(
            Comparator.comparingInt((ChangeRecord record) -> record.change().day())
                .thenComparingInt(ChangeRecord::instrumentId))
        .toList();
  }
}
