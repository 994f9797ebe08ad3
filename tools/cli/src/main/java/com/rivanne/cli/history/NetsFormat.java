package com.rivanne.cli.history;

import com.rivanne.console.output.OutputFormat;
import java.util.Locale;

/** The values of {@code nets --format}: each {@link OutputFormat}, and one only for the feed. */
enum NetsFormat {
  TABLE,
  CSV,
  JSON,
  SPREADSHEET,
  TSV;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
