package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.rivanne.client.Request;
import com.rivanne.orderfields.OrderTerm;
import com.rivanne.orderfields.RequestFields;
import java.io.IOException;
import java.util.Arrays;
import java.util.Locale;
import org.junit.jupiter.api.Test;

/** The descriptions of a request that are not derived from {@link OrderTerm} agree with it. */
class OrderFieldsTest {
  /** The recorder writes a {@link Request} by the names of its components. */
  @Test
  void shouldHaveAFieldForEachComponentOfARequest() {
    assertThat(Request.class.getRecordComponents())
        .extracting(component -> new SnakeCaseStrategy().translate(component.getName()))
        .containsExactlyInAnyOrderElementsOf(RequestFields.NAMES);
  }

  @Test
  void shouldDescribeEachFieldAndKeywordInOpenApi() throws IOException {
    JsonNode document =
        new YAMLMapper().readTree(getClass().getResource("/openapi.yaml").openStream());
    JsonNode properties = document.at("/components/schemas/Request/properties");

    assertThat(properties.fieldNames()).toIterable().containsAll(RequestFields.NAMES);
    for (OrderTerm term : OrderTerm.values()) {
      if (term.getValueType().isEnum()) {
        JsonNode schema = properties.get(term.getFieldName());
        if (schema.has("$ref")) {
          schema = document.at(schema.get("$ref").asText().substring(1));
        }
        assertThat(schema.get("enum").valueStream().map(JsonNode::asText))
            .containsExactlyElementsOf(
                Arrays.stream(term.getValueType().getEnumConstants())
                    .map(constant -> constant.toString().toLowerCase(Locale.ROOT))
                    .toList());
      }
    }
  }
}
