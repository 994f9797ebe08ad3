package com.rivanne.cli.security;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.credential.CredentialChange;
import com.rivanne.cluster.credential.CredentialTable;
import com.rivanne.console.CommandException;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.operator.credential.CredentialClient;
import com.rivanne.orchestration.OperatorConnection;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code rivanne revoke}. */
@Command(name = "revoke", description = "Revoke a client credential and end its sessions.")
public final class RevokeCommand extends ClusterCommand {
  @Parameters(paramLabel = "NAME", description = "The client's name.")
  String name = "";

  @Mixin CredentialOptions options = new CredentialOptions();

  @Override
  public Integer call() throws IOException {
    try (OperatorConnection connection = OperatorConnection.open(getClusterDirectory())) {
      CredentialClient client = options.createClient(connection);
      CredentialTable table = client.readCredentials().join();
      if (table.getLatestChanges().stream()
          .noneMatch(change -> change.credential().name().equals(name))) {
        throw new InputException(
            "no client is named '" + name + "'; 'rivanne credential' lists them");
      }
      Credential credential = table.findValidCredential(name);
      if (credential != null) {
        client.submitChange(new CredentialChange(credential, true)).join();
      }
      CompletableFuture<Void> fence = client.fenceRevokedTokens(name);
      CredentialOptions.refreshGateways(client, getErr());
      fence.join();
    } catch (CompletionException exception) {
      throw new CommandException(
          "the revocation is not confirmed, so repeat this command; "
              + Objects.requireNonNull(exception.getCause()).getMessage(),
          exception);
    }
    getErr().println("Revoked " + name);
    return ExitCode.SUCCESS;
  }
}
