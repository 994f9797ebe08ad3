package com.rivanne.cli.security;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.FormatOption;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.credential.CredentialChange;
import com.rivanne.cluster.credential.CredentialTable;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.FirmRanges;
import com.rivanne.configuration.security.CredentialFiles;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.console.output.RowWriter;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.operator.credential.CredentialClient;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.protocol.FirmSet;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rivanne credential}. */
@Command(
    name = "credential",
    description = {
      "Issue a client credential and print its file name.",
      "Without NAME, list the credentials."
    })
public final class CredentialCommand extends ClusterCommand {
  @Parameters(paramLabel = "NAME", arity = "0..1", description = "The client's name.")
  @Nullable String name;

  @Option(
      names = "--firms",
      paramLabel = "FIRMS",
      description = "The firms that the client may act for, such as 7 or 1-10,42 or all.")
  @Nullable String firms;

  @Option(
      names = "--read-only",
      description = "Allow queries, reports and statements, but no orders.")
  boolean readOnly;

  @Mixin CredentialOptions options = new CredentialOptions();
  @Mixin FormatOption format = new FormatOption();

  @Override
  public Integer call() throws IOException {
    if ((name == null) != (firms == null)) {
      throw new InputException("a new credential needs both NAME and --firms");
    }
    try (OperatorConnection connection = OperatorConnection.open(getClusterDirectory())) {
      if (name != null && firms != null) {

        issueCredential(
            connection,
            ClusterDirectory.checkName(name),
            parseFirms(firms, connection.getSession()));
      } else {
        printCredentials(options.createClient(connection).readCredentials().join());
      }
    }
    return ExitCode.SUCCESS;
  }

  /** Needs a shard only for firms that the cluster directory does not have. */
  private FirmSet parseFirms(String text, OperatorSession session) {
    FirmSet requested = FirmRanges.parseFirms(text, ClusterConfig.MAX_FIRM_COUNT);
    if (!requested.equals(ClusterConfig.ALL_FIRMS)
        && !FirmSet.ofRange(1, session.getConfig().firmCount()).containsAll(requested)) {
      new VenueControls(session, options.timeout).refreshListing(Duration.ZERO).join();
    }
    return FirmRanges.parseFirms(text, session.getConfig().firmCount());
  }

  private void issueCredential(OperatorConnection connection, String clientName, FirmSet firmSet)
      throws IOException {
    CredentialClient client = options.createClient(connection);
    if (client.readCredentials().join().findValidCredential(clientName) != null) {
      throw new InputException(
          "client '"
              + clientName
              + "' already has a credential; revoke it first, or use another name");
    }
    String token = CredentialFiles.generateToken();
    var credential = new Credential(clientName, Credential.hashText(token), firmSet, readOnly);
    client.submitChange(new CredentialChange(credential, false)).join();
    // Only now, so that the loser of two concurrent commands does not overwrite a valid file.
    Path file =
        new CredentialFiles(getClusterDirectory(), connection.getDeployment())
            .writeFile(clientName, token);
    CredentialOptions.refreshGateways(client, getErr());
    getOut().println(file);
  }

  private void printCredentials(CredentialTable table) {
    List<CredentialChange> changes = new ArrayList<>(table.getLatestChanges());
    changes.sort(Comparator.comparing(change -> change.credential().name()));
    try (RowWriter rows =
        format.getFormat().openRowWriter(getOut(), "name", "firms", "read_only", "revoked")) {
      for (CredentialChange change : changes) {
        Credential credential = change.credential();
        rows.writeRow(
            credential.name(),
            FirmRanges.formatFirms(credential.firms()),
            credential.readOnly(),
            change.revokes());
      }
    }
  }
}
