package com.rivanne.cli.history;

import com.rivanne.console.InputException;
import com.rivanne.operator.read.HistorySource;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The optional {@code --firm} mixin. */
final class FirmOption {
  @Option(names = "--firm", paramLabel = "FIRM", description = "Only this firm.")
  @Nullable Integer firm;

  /** Returns the firm, if one was given, or throws {@link InputException} if it does not exist. */
  Optional<Integer> getFirm(HistorySource source) {
    if (firm != null) {
      InputException.checkRange("--firm", firm, 1, source.getFirmCount());
    }
    return Optional.ofNullable(firm);
  }
}
