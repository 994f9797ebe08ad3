package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import com.rivanne.configuration.Address;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.cert.X509Certificate;
import java.util.Locale;

/**
 * Calls one gateway's HTTP API over TLS, with host name verification. Every response must match the
 * OpenAPI file, and may have no field that the file omits.
 */
final class ApiClient {
  private static final JsonNode DOCUMENT = readDocument();
  private static final SchemaRegistry SCHEMAS =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

  private final String baseUrl;
  private final String token;
  private final HttpClient http;

  record Reply(int statusCode, JsonNode body, X509Certificate serverCertificate) {
    JsonNode assertStatus(int expectedCode) {
      assertThat(statusCode).as(body.toString()).isEqualTo(expectedCode);
      return body;
    }

    String assertError(int expectedCode) {
      return assertStatus(expectedCode).get("error").asText();
    }
  }

  ApiClient(Address address, X509Certificate authority, String token) throws IOException {
    this.token = token;
    baseUrl = "https://" + address;
    var tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(authority)
                .build();
    http = HttpClient.newBuilder().sslContext(tls.context()).build();
  }

  Reply sendGet(String pathAndQuery) {
    return sendRequest(startRequest(pathAndQuery).build());
  }

  /** Sends {@code json} with double quotes for its single ones. */
  Reply sendPost(String path, String json) throws IOException {
    String body = json.replace('\'', '"');
    Reply reply =
        sendRequest(startRequest(path).POST(HttpRequest.BodyPublishers.ofString(body)).build());
    if (reply.statusCode() == 200) {
      assertMatches(
          DOCUMENT.get("paths").get(path).at("/post/requestBody"),
          new ObjectMapper().readTree(body));
    }
    return reply;
  }

  private HttpRequest.Builder startRequest(String pathAndQuery) {
    return HttpRequest.newBuilder(URI.create(baseUrl + pathAndQuery))
        .header("Authorization", "Bearer " + token)
        .timeout(Polling.TIMEOUT);
  }

  private Reply sendRequest(HttpRequest request) {
    try {
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      JsonNode body = new ObjectMapper().readTree(response.body());
      JsonNode responses =
          DOCUMENT
              .get("paths")
              .get(request.uri().getPath())
              .get(request.method().toLowerCase(Locale.ROOT))
              .get("responses");
      String code = Integer.toString(response.statusCode());
      assertMatches(responses.path(responses.has(code) ? code : "default"), body);
      return new Reply(
          response.statusCode(),
          body,
          (X509Certificate) response.sslSession().orElseThrow().getPeerCertificates()[0]);
    } catch (IOException | InterruptedException exception) {
      throw new AssertionError(request + " failed", exception);
    }
  }

  private static void assertMatches(JsonNode definition, JsonNode body) {
    JsonNode resolved =
        definition.has("$ref")
            ? DOCUMENT.at(definition.get("$ref").asText().substring(1))
            : definition;
    assertThat(resolved.has("content")).as("openapi.yaml lists the status of %s", body).isTrue();
    ObjectNode schema = resolved.at("/content/application~1json/schema").deepCopy();
    schema.set("components", DOCUMENT.get("components"));
    assertThat(SCHEMAS.getSchema(schema).validate(body)).isEmpty();
  }

  private static JsonNode readDocument() {
    try (InputStream input = ApiClient.class.getResourceAsStream("/openapi.yaml")) {
      JsonNode document = new YAMLMapper().readTree(input);
      forbidOtherProperties(document);
      return document;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static void forbidOtherProperties(JsonNode node) {
    node.forEach(ApiClient::forbidOtherProperties);
    if (node instanceof ObjectNode schema && schema.has("properties")) {
      schema.put("additionalProperties", false);
    }
  }
}
