package com.rivanne.cli.common;

import com.rivanne.console.input.IgnoredColumns;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The {@code --ignore-column} mixin of commands that read a CSV file. */
public final class IgnoreColumnOption {
  @Option(
      names = "--ignore-column",
      paramLabel = "COLUMN",
      split = ",",
      description = "Names or numbers of the CSV file's unknown columns that may hold values.")
  List<String> names = new ArrayList<>();

  public IgnoredColumns getColumns() {
    return IgnoredColumns.of(names);
  }
}
