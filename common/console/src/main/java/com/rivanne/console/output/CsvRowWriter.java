package com.rivanne.console.output;

import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvGenerator;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.function.Function;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/** CSV with a header row, quoted only where necessary. */
final class CsvRowWriter implements RowWriter {
  private final CsvGenerator generator;
  private final Function<@Nullable Object, String> cellFormatter;

  CsvRowWriter(
      PrintWriter out, List<String> columns, Function<@Nullable Object, String> cellFormatter) {
    this.cellFormatter = cellFormatter;
    CsvFactory factory =
        CsvFactory.builder()
            .enable(CsvGenerator.Feature.STRICT_CHECK_FOR_QUOTING)
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .build();
    generator = Uncheck.get(() -> factory.createGenerator(out));
    writeRow(columns.toArray());
  }

  @Override
  public void writeRow(@Nullable Object... cells) {
    Uncheck.run(() -> writeCells(cells));
  }

  @Override
  public void flush() {
    Uncheck.run(generator::flush);
  }

  @Override
  public void close() {
    flush();
  }

  private void writeCells(@Nullable Object[] cells) throws IOException {
    generator.writeStartArray();
    for (Object cell : cells) {
      generator.writeString(cellFormatter.apply(cell));
    }
    generator.writeEndArray();
  }
}
