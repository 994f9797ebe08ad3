package com.rivanne.console.output;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.util.DefaultIndenter;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/** A JSON array with one object for each row, each on its own line. */
final class JsonRowWriter implements RowWriter {
  private final PrintWriter out;
  private final List<String> columns;
  private final JsonGenerator generator;

  JsonRowWriter(PrintWriter out, List<String> columns) {
    this.out = out;
    this.columns = columns;
    JsonFactory factory =
        JsonFactory.builder()
            .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .build();
    generator = Uncheck.get(() -> factory.createGenerator(out));
    generator.setPrettyPrinter(
        new DefaultPrettyPrinter(JsonOutput.SEPARATORS)
            .withArrayIndenter(DefaultIndenter.SYSTEM_LINEFEED_INSTANCE)
            .withObjectIndenter(DefaultPrettyPrinter.FixedSpaceIndenter.instance));
    Uncheck.run(generator::writeStartArray);
  }

  @Override
  public void writeRow(@Nullable Object... cells) {
    Uncheck.run(() -> writeObject(cells));
  }

  @Override
  public void flush() {
    Uncheck.run(generator::flush);
  }

  @Override
  public void close() {
    Uncheck.run(generator::close);
    out.println();
    out.flush();
  }

  private void writeObject(@Nullable Object[] cells) throws IOException {
    generator.writeStartObject();
    for (int column = 0; column < columns.size(); column++) {
      generator.writeFieldName(columns.get(column));
      writeValue(JsonOutput.convertField(columns.get(column), cells[column]));
    }
    generator.writeEndObject();
  }

  private void writeValue(@Nullable Object value) throws IOException {
    if (value instanceof List<?> elements) {
      generator.writeStartArray();
      for (Object element : elements) {
        writeValue(element);
      }
      generator.writeEndArray();
    } else if (value == null || value instanceof Number || value instanceof Boolean) {
      generator.writeObject(value);
    } else {
      generator.writeString(value.toString());
    }
  }
}
