package com.rivanne.cli.output;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.util.DefaultIndenter;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A JSON array with one object for each row, each on its own line. */
final class JsonRowWriter implements RowWriter {
  private final PrintWriter out;
  private final List<String> columns;
  private final JsonGenerator generator;

  JsonRowWriter(PrintWriter out, List<String> columns) {
    this.out = out;
    this.columns = columns;
    try {
      generator =
          JsonFactory.builder()
              .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
              .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
              .build()
              .createGenerator(out);
      generator.setPrettyPrinter(
          new DefaultPrettyPrinter(JsonOutput.SEPARATORS)
              .withArrayIndenter(DefaultIndenter.SYSTEM_LINEFEED_INSTANCE)
              .withObjectIndenter(DefaultPrettyPrinter.FixedSpaceIndenter.instance));
      generator.writeStartArray();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void writeRow(@Nullable Object... cells) {
    try {
      generator.writeStartObject();
      for (int column = 0; column < columns.size(); column++) {
        generator.writeFieldName(columns.get(column));
        writeValue(cells[column]);
      }
      generator.writeEndObject();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void flush() {
    try {
      generator.flush();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void close() {
    try {
      generator.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    out.println();
    out.flush();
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
