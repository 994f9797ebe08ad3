package com.rivanne.web.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.client.Request;
import com.rivanne.protocol.Side;
import com.rivanne.web.server.WebException;
import java.math.BigDecimal;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestParserTest {
  private static final String ORDER =
      "{'client_order_id':'a','instrument':'X','side':'buy','quantity':1,%s}";

  @ParameterizedTest
  @ValueSource(
      strings = {"'price':9.5", "'price':'9.50'", "'price':95e-1,'type':'LIMIT','post_only':null"})
  void shouldReadEverySpellingOfOneOrder(String fields) {
    assertThat(parseText(ORDER.formatted(fields)))
        .usingRecursiveComparison()
        .withComparatorForType(BigDecimal::compareTo, BigDecimal.class)
        .isEqualTo(Request.createLimitOrder(7, "a", "X", Side.BUY, new BigDecimal("9.5"), 1));
  }

  @Test
  void shouldNotRoundPrice() {
    assertThat(parseText(ORDER.formatted("'price':0.30000000000000000004")).price())
        .isEqualTo("0.30000000000000000004");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'type':'limit'                            | price is missing
          'price':'9,50'                            | price must be a number
          'price':1e999999999                       | price must be a number
          'price':1,'price':2                       | Duplicate field
          'price':1,'postonly':true                 | postonly is unknown
          'price':1,'post_only':'yes'               | post_only must be true or false
          'price':1,'action':'mass_cancel'          | action must be one of
          'price':1,'action':'cancel'               | original_client_order_id is missing
          'price':1,'original_client_order_id':'b'  | needs the action cancel or replace
          'price':1}{                               | not valid JSON
          """)
  void shouldNameCauseOfRefusal(String fields, String cause) {
    assertThatThrownBy(() -> parseText(ORDER.formatted(fields)))
        .isInstanceOf(WebException.class)
        .hasMessageContaining(cause);
  }

  @Property(seed = "1", tries = 2_000)
  void shouldReadOrRefuseDamagedBody(@ForAll Random random) {
    byte[] body = encodeText(ORDER.formatted("'price':1.5e1,'post_only':true"));
    body[random.nextInt(body.length)] = (byte) random.nextInt();

    Throwable failure =
        Assertions.catchThrowable(() -> RequestParser.parseRequest(7, Fields.parseBody(body)));

    assertThat(failure == null || failure instanceof WebException).as("%s", failure).isTrue();
  }

  private static Request parseText(String json) {
    return RequestParser.parseRequest(7, Fields.parseBody(encodeText(json)));
  }

  private static byte[] encodeText(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
