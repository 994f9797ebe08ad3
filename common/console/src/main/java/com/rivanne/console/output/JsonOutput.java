package com.rivanne.console.output;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.core.util.Separators;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;

/** Prints a whole JSON document. */
public final class JsonOutput {
  private static final long MAX_EXACT_DOUBLE = 1L << 53;
  static final Separators SEPARATORS =
      Separators.createDefaultInstance()
          .withObjectFieldValueSpacing(Separators.Spacing.AFTER)
          .withArrayEmptySeparator("");

  private JsonOutput() {}

  /** Prints a map, list or record. Record components are named in snake case. */
  public static void printDocument(PrintWriter out, Object document) {
    try {
      out.println(
          JsonMapper.builder()
              .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
              .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
              .build()
              .writer(new DefaultPrettyPrinter(SEPARATORS))
              .writeValueAsString(document));
    } catch (JsonProcessingException exception) {
      throw new IllegalArgumentException("cannot serialize " + document.getClass(), exception);
    }
  }

  /** Quotes an order ID that a parser with doubles would round to that of another order. */
  static @Nullable Object convertField(String name, @Nullable Object value) {
    return value instanceof Long id && id > MAX_EXACT_DOUBLE && name.endsWith("order_id")
        ? id.toString()
        : value;
  }
}
