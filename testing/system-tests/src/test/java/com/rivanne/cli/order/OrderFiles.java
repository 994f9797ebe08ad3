package com.rivanne.cli.order;

import com.rivanne.console.input.IgnoredColumns;
import java.io.IOException;
import java.nio.file.Path;

/** Gives fuzz targets access to a package-private parser. */
public final class OrderFiles {
  private OrderFiles() {}

  public static void readRequests(Path file) throws IOException {
    OrderFile.open(file, IgnoredColumns.NONE).readRequests(_ -> {}, _ -> {});
  }
}
