package com.rivanne.web.server;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP response.
 *
 * @param stream if present, produces the content in place of the empty {@code body}
 */
public record WebResponse(
    HttpResponseStatus status,
    String contentType,
    byte[] body,
    Map<String, String> headers,
    @Nullable BodyStream stream) {
  private static final JsonMapper JSON =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private record ErrorBody(String error) {}

  public WebResponse(
      HttpResponseStatus status, String contentType, byte[] body, Map<String, String> headers) {
    this(status, contentType, body, headers, null);
  }

  public static WebResponse ofStream(String contentType, BodyStream stream) {
    return new WebResponse(HttpResponseStatus.OK, contentType, new byte[0], Map.of(), stream);
  }

  public static WebResponse ofContent(String contentType, byte[] body) {
    return new WebResponse(HttpResponseStatus.OK, contentType, body, Map.of());
  }

  /** The JSON keys are the names of the record components of {@code value}, in snake case. */
  public static WebResponse ofJson(HttpResponseStatus status, Object value) {
    try {
      byte[] json = JSON.writeValueAsBytes(value);
      byte[] line = Arrays.copyOf(json, json.length + 1);
      line[json.length] = '\n';
      return new WebResponse(status, "application/json", line, Map.of());
    } catch (JsonProcessingException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public static WebResponse ofJson(Object value) {
    return ofJson(HttpResponseStatus.OK, value);
  }

  public static WebResponse ofError(HttpResponseStatus status, String message) {
    return ofJson(status, new ErrorBody(message));
  }

  public WebResponse withHeaders(Map<String, String> newHeaders) {
    return new WebResponse(status, contentType, body, newHeaders, stream);
  }

  /** Returns the memory that the response holds until it is sent. */
  int getRetainedBytes() {
    return stream == null ? body.length : stream.getRetainedBytes();
  }
}
