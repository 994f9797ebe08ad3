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
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rivanne reopen}. */
@Command(
    name = "reopen",
    description = {
      "Admit clients again after 'restore' or 'recover'.",
      "Without --confirm, lists the valid credentials and what to check, and stays closed."
    })
public final class ReopenCommand extends ClusterCommand {
  @Option(
      names = "--confirm",
      description = "Confirm that every revocation, block, limit, halt and band is in force.")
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
    getOut().println("Valid credentials; run 'rivanne revoke NAME' for each that was revoked:");
    validCredentials.stream()
        .map(Credential::name)
        .sorted()
        .forEach(name -> getOut().println("  " + name));
    getOut()
        .println(
            "Then run 'rivanne controls', and repeat each missing addition, block, limit, halt and band.");
    getOut().flush();
  }
}
