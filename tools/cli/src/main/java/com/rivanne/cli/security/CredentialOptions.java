package com.rivanne.cli.security;

import com.rivanne.cli.common.SecondsConverter;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.operator.credential.CredentialClient;
import com.rivanne.orchestration.OperatorConnection;
import java.io.PrintWriter;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The mixin of the commands that change which clients the gateways admit. */
public final class CredentialOptions {
  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      converter = SecondsConverter.class,
      description = "How long to wait for the ledger, and then for the gateways (default: 10).")
  Duration timeout = Duration.ofSeconds(10);

  public Duration getTimeout() {
    return timeout;
  }

  public CredentialClient createClient(OperatorConnection connection) {
    return new CredentialClient(connection.getSession(), timeout);
  }

  /**
   * Waits until the gateways have applied the committed changes, and warns of each that has not.
   */
  public static void refreshGateways(CredentialClient client, PrintWriter err) {
    for (NodeConfig gateway : client.refreshGateways().join()) {
      err.println(
          "warning: "
              + gateway.name()
              + " did not answer. If it is stopped, it applies the change before its first logon."
              + " If it runs, it does so once it reaches the ledger's leader.");
    }
  }
}
