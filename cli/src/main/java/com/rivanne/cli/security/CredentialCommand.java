package com.rivanne.cli.security;

import com.rivanne.cli.ClusterCommand;
import com.rivanne.cli.ExitCode;
import com.rivanne.cli.config.ClusterDirectory;
import com.rivanne.cli.config.ClusterFileReader;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rivanne credential}. */
@Command(name = "credential", description = "Issue a client credential and print its file name.")
public final class CredentialCommand extends ClusterCommand {
  @Parameters(paramLabel = "NAME", description = "The client's name.")
  String name = "";

  @Option(
      names = "--firms",
      required = true,
      paramLabel = "FIRMS",
      description = "The firms that the client may act for, such as 7 or 1-10,42 or all.")
  String firms = "";

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = getClusterDirectory();
    var registry = new ClientRegistry(directory, ClusterFileReader.readDeployment(directory));
    try (var _ = directory.lockFiles()) {
      getOut().println(registry.issueCredential(name, firms));
    }
    getErr().println("Each gateway accepts the credential after its next start.");
    return ExitCode.SUCCESS;
  }
}
