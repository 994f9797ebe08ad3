package com.rivanne.cli.recovery;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.security.CredentialOptions;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.recovery.ClientAccess;
import com.rivanne.console.CommandException;
import com.rivanne.console.ExitCode;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.operator.credential.CredentialClient;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.recovery.AccessClient;
import com.rivanne.recovery.ReopeningForecast;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rivanne reopen}. */
@Command(
    name = "reopen",
    description = {
      "Admit clients again after 'restore' or 'recover'.",
      "Without --confirm, lists what to check and what will happen, and stays closed."
    })
public final class ReopenCommand extends ClusterCommand {
  private static final String LOST_COMMANDS =
      """
      Any recent command may be lost. Check each list, and repeat what is missing:
        rivanne controls            additions, blocks, limits, credit limits, halts and bands
        rivanne auction list        auctions, opened or closed instruments, ranges and reference prices
        rivanne instrument changes  splits, tick changes, delistings and their withdrawals
        rivanne trade list          busts; fill numbers can recur, so check each fill first
        rivanne schedule show       the schedule
        rivanne day                 day closes and archivings
      """;

  @Option(
      names = "--confirm",
      description = "Confirm that every lost command of the checklist has been repeated.")
  boolean confirmed;

  @Mixin CredentialOptions options = new CredentialOptions();

  @Override
  public Integer call() throws IOException {
    try (OperatorConnection connection = OperatorConnection.open(getClusterDirectory())) {
      var client = new AccessClient(connection.getSession(), options.getTimeout());
      CredentialClient credentials = options.createClient(connection);
      ClientAccess access = client.readAccess().join();
      if (access.closed()) {
        if (!confirmed) {
          printChecklist(credentials.readCredentials().join().getValidCredentials());
        }
        // An instrument must be open before the operator can repeat its halt or band.
        new VenueControls(connection.getSession(), options.getTimeout()).completeListing().join();
        printForecast(
            ReopeningForecast.listEvents(
                    connection.getSession(), options.getTimeout(), Instant.now())
                .join());
        if (!confirmed) {
          throw new CommandException("the venue stays closed; add --confirm to reopen it");
        }
        long historyId = client.reopenVenue(access).join().historyId();
        if (historyId != access.historyId()) {
          getErr()
              .println(
                  "The history ID is now "
                      + historyId
                      + ", so earlier cursors are refused. Firms must reconcile.");
        }
      }
      CredentialOptions.refreshGateways(credentials, getErr());
    }
    getErr().println("The venue is open to clients.");
    return ExitCode.SUCCESS;
  }

  private void printChecklist(List<Credential> validCredentials) {
    getOut()
        .println(
            "Valid credentials; run 'rivanne revoke NAME' for each that was revoked, and issue missing ones again:");
    validCredentials.stream()
        .map(Credential::name)
        .sorted()
        .forEach(name -> getOut().println("  " + name));
    getOut().print(LOST_COMMANDS);
    getOut().flush();
  }

  private void printForecast(List<String> events) {
    if (!events.isEmpty()) {
      getOut().println("With the reopening:");
      events.forEach(event -> getOut().println("  " + event));
      getOut().flush();
    }
  }
}
