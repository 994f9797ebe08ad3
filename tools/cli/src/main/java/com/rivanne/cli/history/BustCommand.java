package com.rivanne.cli.history;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.FormatOption;
import com.rivanne.cli.common.ReadTimeoutOption;
import com.rivanne.cli.common.SymbolResolver;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.BustOutcome;
import com.rivanne.cluster.control.BustTrade;
import com.rivanne.cluster.history.Bust;
import com.rivanne.console.CommandException;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.console.output.RowWriter;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.control.ControlClient;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.orchestration.OperatorConnection;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rivanne trade bust}. */
@Command(
    name = "bust",
    description = {
      "Reverse a fill of the open day, and wait until the reversal has settled.",
      "Safe to interrupt and to repeat."
    })
final class BustCommand extends ClusterCommand {
  @Option(
      names = "--instrument",
      paramLabel = "SYMBOL",
      required = true,
      description = "The fill's instrument.")
  String symbol = "";

  @Option(
      names = "--sequence",
      paramLabel = "N",
      required = true,
      description = "The fill's sequence, as 'rivanne fills' shows it.")
  long sequence;

  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      required = true,
      description =
          "One line of up to "
              + BustTrade.MAX_REASON_LENGTH
              + " characters, which only operators can read.")
  String reason = "";

  @Mixin FormatOption format = new FormatOption();
  @Mixin ReadTimeoutOption timeoutOption = new ReadTimeoutOption();

  @Override
  public Integer call() throws IOException {
    try {
      BustTrade.checkArguments(sequence, reason);
    } catch (IllegalArgumentException exception) {
      throw new InputException("--" + exception.getMessage(), exception);
    }
    try (OperatorConnection connection =
        OperatorConnection.openWithListing(getClusterDirectory(), timeoutOption.timeout)) {
      OperatorSession session = connection.getSession();
      List<InstrumentConfig> instruments = session.getConfig().instruments();
      InstrumentConfig instrument =
          instruments.get(new SymbolResolver(instruments).getInstrumentId(symbol));
      Bust bust = submitBust(session, instrument);
      awaitResult(
          new LedgerClient(session, timeoutOption.timeout)
              .waitUntilSettled(bust.epoch(), session.getEventLoop(), _ -> {}),
          "the bust is recorded, and settles without this command");
      try (RowWriter rows = BustRows.openRows(format.getFormat(), getOut())) {
        BustRows.writeBust(rows, instrument.symbol(), bust);
      }
    }
    return ExitCode.SUCCESS;
  }

  private Bust submitBust(OperatorSession session, InstrumentConfig instrument) {
    var command = new BustTrade(instrument.id(), sequence, reason, new SecureRandom().nextLong());
    BustOutcome outcome =
        awaitResult(
            new ControlClient(session, instrument.shard(), timeoutOption.timeout)
                .bustTrade(command),
            "the bust may still be applied, so repeat the command");
    String fillName = "fill " + sequence + " of " + instrument.symbol();
    Bust bust =
        switch (outcome.status()) {
          case BUSTED, ALREADY_BUSTED -> Objects.requireNonNull(outcome.bust());
          case UNKNOWN_FILL ->
              throw new InputException(
                  fillName
                      + " does not exist; "
                      + (outcome.lastSequence() == 0
                          ? "the instrument has no fill"
                          : "the last sequence is " + outcome.lastSequence()));
          case DAY_CLOSED ->
              throw new InputException(
                  fillName + " belongs to a closed trading day, whose figures are final");
          case LIMIT_REACHED ->
              throw new CommandException(
                  "%s was not busted: shard %d has reached its limit of %d busts a day"
                      .formatted(fillName, instrument.shard(), BustOutcome.MAX_BUSTS_PER_DAY));
        };
    getErr()
        .printf(
            outcome.status() == BustOutcome.Status.BUSTED
                ? "Busted %s; the reversal settles in epoch %d.%n"
                : "Nothing changed: %s was already busted, in epoch %d.%n",
            fillName,
            bust.epoch());
    return bust;
  }

  private static <T> T awaitResult(CompletableFuture<T> result, String advice) {
    try {
      return result.join();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof OperatorException cause) {
        throw new CommandException(cause.getMessage() + "; " + advice);
      }
      throw exception;
    }
  }
}
