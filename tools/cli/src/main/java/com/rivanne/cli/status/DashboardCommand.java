package com.rivanne.cli.status;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.client.ClientCredential;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.credential.CredentialTable;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.Listener;
import com.rivanne.configuration.security.InitialCredentials;
import com.rivanne.console.CommandException;
import com.rivanne.console.ExitCode;
import com.rivanne.operator.credential.CredentialClient;
import com.rivanne.orchestration.OperatorConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/** {@code rivanne dashboard}. */
@Command(
    name = "dashboard",
    description = "Print the dashboard's address on each gateway, with a read-only token.")
public final class DashboardCommand extends ClusterCommand {
  private static final Duration LEDGER_TIMEOUT = Duration.ofSeconds(3);

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = getClusterDirectory();
    List<String> urls = listSignInUrls(directory, ClusterFileReader.readDeployment(directory));
    if (urls.isEmpty()) {
      throw new CommandException("no gateway in cluster.toml has an http_address");
    }
    checkToken(directory);
    urls.forEach(getOut()::println);
    return ExitCode.SUCCESS;
  }

  /** Throws if the ledger does not know the token. The dashboard is needed in an outage too. */
  private static void checkToken(ClusterDirectory directory) throws IOException {
    String name = InitialCredentials.DASHBOARD_NAME;
    CredentialTable table;
    try (OperatorConnection connection = OperatorConnection.open(directory)) {
      table =
          new CredentialClient(connection.getSession(), LEDGER_TIMEOUT)
              .readCredentials()
              .exceptionally(_ -> null)
              .join();
    }
    if (table == null) {
      return;
    }
    Credential valid = table.findValidCredential(name);
    if (valid == null || !valid.tokenSha256().equals(Credential.hashText(readToken(directory)))) {
      throw new CommandException(
          "the token in %s has been revoked; run 'rivanne credential %s --firms all --read-only', or copy the file that it has written"
              .formatted(directory.getClientCredentialFile(name), name));
    }
  }

  private static String readToken(ClusterDirectory directory) throws IOException {
    return ClientCredential.load(
            directory.getClientCredentialFile(InitialCredentials.DASHBOARD_NAME))
        .token();
  }

  /** Returns the URL of each gateway's HTTP port. */
  public static List<String> listBaseUrls(Deployment deployment) {
    return deployment.config().getNodes(Role.GATEWAY).stream()
        .flatMap(
            node -> Stream.ofNullable(deployment.getAddresses(node).listeners().get(Listener.HTTP)))
        .map(
            port ->
                (port.listen().isLoopback() && port.advertised().isLoopback()
                        ? "http://"
                        : "https://")
                    + port.advertised())
        .toList();
  }

  /** The token is in the fragment, which a browser sends to no server. */
  public static List<String> listSignInUrls(ClusterDirectory directory, Deployment deployment)
      throws IOException {
    String token = readToken(directory);
    return listBaseUrls(deployment).stream().map(url -> url + "/#token=" + token).toList();
  }
}
