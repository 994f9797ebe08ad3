package com.rivanne.cli.control;

import com.rivanne.cli.common.FormatOption;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.ChangeCommand.BookSplit;
import com.rivanne.cluster.control.ChangeRecord;
import com.rivanne.cluster.control.InstrumentChange;
import com.rivanne.cluster.control.InstrumentChange.Split;
import com.rivanne.configuration.InstrumentTerms;
import com.rivanne.console.CommandException;
import com.rivanne.console.InputException;
import com.rivanne.console.output.RowWriter;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.change.ChangeClient;
import com.rivanne.operator.change.ChangeSummary;
import com.rivanne.operator.control.VenueControls;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that change instruments between trading days. */
final class ChangeCommands {
  private ChangeCommands() {}

  /** Prints the changes that it has handled. */
  abstract static class BaseCommand extends ControlCommand {
    @Mixin FormatOption format = new FormatOption();

    abstract CompletableFuture<List<ChangeRecord>> callCluster(
        ChangeClient client, ClusterConfig config);

    @Override
    final void runCommand(VenueControls venue, ClusterConfig config) {
      List<ChangeRecord> records =
          awaitRecords(callCluster(new ChangeClient(venue.getSession(), timeout), config));
      try (RowWriter rows = openRows()) {
        records.forEach(record -> writeRecord(rows, record, venue.getConfig()));
      }
      checkResults(records);
    }

    /** Throws if the command has not had its effect. */
    void checkResults(List<ChangeRecord> records) {}

    private RowWriter openRows() {
      String columns =
          "instrument,id,day,type,tick_size,new_shares,old_shares,venue_account,state,epoch";
      return format.getFormat().openRowWriter(getOut(), columns.split(",", -1));
    }

    private static void writeRecord(RowWriter rows, ChangeRecord record, ClusterConfig config) {
      ChangeSummary change = ChangeSummary.of(record, config.instruments());
      String tickSize = change.tickSize();
      rows.writeRow(
          change.instrument(),
          change.id(),
          change.day(),
          change.type(),
          tickSize == null ? null : new BigDecimal(tickSize),
          change.newShares(),
          change.oldShares(),
          record.change().terms() instanceof Split split ? split.venueAccount() : null,
          change.state(),
          change.epoch());
    }

    static List<ChangeRecord> awaitRecords(CompletableFuture<List<ChangeRecord>> call) {
      try {
        return call.join();
      } catch (CompletionException exception) {
        throw switch (exception.getCause()) {
          case ChangeClient.RefusedException refusal ->
              new InputException(String.valueOf(refusal.getMessage()));
          case OperatorException failure ->
              new CommandException(failure.getMessage() + "; it is safe to repeat the command");
          case null, default -> exception;
        };
      }
    }
  }

  /** Handles one change ID of some instruments. */
  abstract static class SelectingCommand extends BaseCommand {
    @Mixin InstrumentSelection selection = new InstrumentSelection();

    @Option(
        names = "--id",
        paramLabel = "ID",
        required = true,
        description = "The change's name, such as that of its notice. A repeat changes nothing.")
    String changeId = "";

    /** With {@code --all}, {@code filter} gets each instrument's changes. */
    final List<InstrumentConfig> selectInstruments(
        ChangeClient client, ClusterConfig config, Predicate<List<ChangeRecord>> filter) {
      List<InstrumentConfig> named = selection.resolveInstruments(config);
      if (named != null) {
        return named;
      }
      Map<Integer, List<ChangeRecord>> recordsByInstrument =
          awaitRecords(client.listChanges()).stream()
              .collect(Collectors.groupingBy(ChangeRecord::instrumentId));
      List<InstrumentConfig> selected =
          config.instruments().stream()
              .filter(
                  instrument ->
                      filter.test(recordsByInstrument.getOrDefault(instrument.id(), List.of())))
              .toList();
      if (selected.isEmpty()) {
        throw new InputException("--all selects no instrument for the ID '" + changeId + "'");
      }
      return selected;
    }

    final boolean hasChangeId(List<ChangeRecord> records) {
      return records.stream().anyMatch(record -> record.change().id().equals(changeId));
    }
  }

  abstract static class SubmittingCommand extends SelectingCommand {
    @Option(
        names = "--day",
        paramLabel = "DAY",
        required = true,
        description =
            "The first trading day with the change. For the open day it applies at once, unless"
                + " the instrument has traded.")
    int day;

    /** May throw {@link IllegalArgumentException}. */
    abstract InstrumentChange.Terms parseTerms();

    @Override
    final CompletableFuture<List<ChangeRecord>> callCluster(
        ChangeClient client, ClusterConfig config) {
      InstrumentChange change;
      try {
        change = new InstrumentChange(changeId, day, parseTerms());
      } catch (IllegalArgumentException exception) {
        throw new InputException(String.valueOf(exception.getMessage()));
      }
      return client.submitChange(
          selectInstruments(
              client, config, records -> hasChangeId(records) || !isDelisted(records)),
          change);
    }

    private static boolean isDelisted(List<ChangeRecord> records) {
      return records.stream().anyMatch(ChangeRecord::isAppliedDelisting);
    }

    @Override
    final void checkResults(List<ChangeRecord> records) {
      if (records.stream().anyMatch(record -> record.state() == ChangeRecord.State.FAILED)) {
        throw new CommandException(
            "a split needs more than %d transfers, so it has changed nothing and has halted its instrument"
                .formatted(BookSplit.MAX_TRANSFER_COUNT));
      }
    }
  }

  @Command(name = "tick", description = "Change the tick size between two trading days.")
  static final class TickCommand extends SubmittingCommand {
    @Option(
        names = "--tick-size",
        paramLabel = "SIZE",
        required = true,
        description = "The new one.")
    BigDecimal tickSize = BigDecimal.ZERO;

    @Override
    InstrumentChange.Terms parseTerms() {
      return new InstrumentChange.TickChange(InstrumentTerms.parseTickSize(tickSize));
    }
  }

  @Command(name = "delist", description = "End trading for good. Balances and symbols stay.")
  static final class DelistCommand extends SubmittingCommand {
    @Override
    InstrumentChange.Terms parseTerms() {
      return new InstrumentChange.Delisting();
    }
  }

  @Command(name = "split", description = "Scale positions and prices between two trading days.")
  static final class SplitCommand extends SubmittingCommand {
    private static final Pattern RATIO =
        Pattern.compile("(?i) *(\\d{1,9})(?: *[:/] *|[- ]for[- ])(\\d{1,9}) *");

    @Option(
        names = "--ratio",
        paramLabel = "NEW:OLD",
        required = true,
        description = "Such as 3:2 for three new shares for two old ones, or 1:10.")
    String ratio = "";

    @Option(
        names = "--venue-account",
        paramLabel = "FIRM",
        required = true,
        description = "The venue's own firm number, which takes what truncation leaves.")
    int venueAccount;

    @Override
    InstrumentChange.Terms parseTerms() {
      Matcher numbers = RATIO.matcher(ratio);
      if (!numbers.matches()) {
        throw new InputException(
            "--ratio '" + ratio + "' is not two whole numbers NEW:OLD, such as 3:2");
      }
      return new Split(
          Integer.parseInt(numbers.group(1)), Integer.parseInt(numbers.group(2)), venueAccount);
    }
  }

  @Command(name = "withdraw", description = "Withdraw a change whose day has not begun.")
  static final class WithdrawCommand extends SelectingCommand {
    @Override
    CompletableFuture<List<ChangeRecord>> callCluster(ChangeClient client, ClusterConfig config) {
      return client.withdrawChange(selectInstruments(client, config, this::hasChangeId), changeId);
    }
  }

  @Command(name = "changes", description = "List the tick changes, delistings and splits.")
  static final class ListCommand extends BaseCommand {
    @Override
    CompletableFuture<List<ChangeRecord>> callCluster(ChangeClient client, ClusterConfig config) {
      return client.listChanges();
    }
  }
}
