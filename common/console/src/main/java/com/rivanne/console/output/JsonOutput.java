package com.rivanne.console.output;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.core.util.Separators;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.PrintWriter;

/** Prints a whole JSON document. */
public final class JsonOutput {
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
}
