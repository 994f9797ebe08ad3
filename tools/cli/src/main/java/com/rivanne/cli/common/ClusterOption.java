package com.rivanne.cli.common;

import com.rivanne.configuration.ClusterDirectory;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --cluster} mixin. The option may come before or after the command's name. */
public final class ClusterOption {
  private static final String NAME = "--cluster";

  @Option(
      names = NAME,
      paramLabel = "DIRECTORY",
      description = "Cluster directory (default: $RIVANNE_CLUSTER, else ./rivanne-cluster).")
  @Nullable Path path;

  @Spec(Spec.Target.MIXEE)
  @Nullable CommandSpec command;

  public ClusterDirectory getDirectory() {
    for (CommandSpec level = command; level != null; level = level.parent()) {
      OptionSpec option = level.findOption(NAME);
      if (option != null && option.getValue() instanceof Path value) {
        return new ClusterDirectory(value);
      }
    }
    String variable = System.getenv().getOrDefault("RIVANNE_CLUSTER", "");
    return new ClusterDirectory(Path.of(variable.isEmpty() ? "rivanne-cluster" : variable));
  }
}
