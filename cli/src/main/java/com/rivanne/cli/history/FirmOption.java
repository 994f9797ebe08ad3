package com.rivanne.cli.history;

import com.rivanne.cli.InputException;
import com.rivanne.cluster.ClusterConfig;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The optional {@code --firm} mixin. */
final class FirmOption {
  @Option(names = "--firm", paramLabel = "FIRM", description = "Only this firm.")
  @Nullable Integer firm;

  /** Returns the firm, if one was given, or throws {@link InputException} if it does not exist. */
  Optional<Integer> getFirm(ClusterConfig config) {
    if (firm != null && (firm < 1 || firm > config.firmCount())) {
      throw new InputException("--firm " + firm + " is outside 1.." + config.firmCount());
    }
    return Optional.ofNullable(firm);
  }
}
