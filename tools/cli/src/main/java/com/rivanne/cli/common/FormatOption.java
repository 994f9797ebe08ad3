package com.rivanne.cli.common;

import com.rivanne.console.output.OutputFormat;
import picocli.CommandLine.Option;

/** The {@code --format} mixin of read commands. */
public final class FormatOption {
  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "One of ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
  OutputFormat format;

  public FormatOption() {
    this(OutputFormat.TABLE);
  }

  public FormatOption(OutputFormat defaultFormat) {
    format = defaultFormat;
  }

  public OutputFormat getFormat() {
    return format;
  }
}
