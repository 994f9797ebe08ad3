package com.rivanne.cli.local;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.console.ExitCode;
import com.rivanne.orchestration.ClusterSetup;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code rivanne init}. */
@Command(
    name = "init",
    description = {
      "Write cluster.toml and credentials without starting any node.",
      "After editing cluster.toml, run it again to check the file and issue missing certificates."
    })
public final class InitCommand extends ClusterCommand {
  @Mixin PlanOptions planOptions = new PlanOptions();

  @Override
  public Integer call() throws IOException {
    new ClusterSetup(getClusterDirectory()).initializeFiles(planOptions);
    getOut().println(getClusterDirectory().getConfigFile());
    return ExitCode.SUCCESS;
  }
}
