package com.rivanne.cli.status;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.client.ClientCredential;
import com.rivanne.cluster.Role;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.Listener;
import com.rivanne.configuration.security.InitialCredentials;
import com.rivanne.console.CommandException;
import com.rivanne.console.ExitCode;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/** {@code rivanne dashboard}. */
@Command(
    name = "dashboard",
    description = "Print the dashboard's address on each gateway, with a read-only token.")
public final class DashboardCommand extends ClusterCommand {
  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = getClusterDirectory();
    List<String> urls = listSignInUrls(directory, ClusterFileReader.readDeployment(directory));
    if (urls.isEmpty()) {
      throw new CommandException("no gateway in cluster.toml has an http_address");
    }
    urls.forEach(getOut()::println);
    return ExitCode.SUCCESS;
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
    String token =
        ClientCredential.load(directory.getClientCredentialFile(InitialCredentials.DASHBOARD_NAME))
            .token();
    return listBaseUrls(deployment).stream().map(url -> url + "/#token=" + token).toList();
  }
}
