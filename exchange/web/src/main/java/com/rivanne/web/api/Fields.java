package com.rivanne.web.api;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rivanne.orderfields.FieldSource;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.web.server.WebException;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The members of a JSON object, or the parameters of a URL. A number may also be a string, and null
 * counts as absent. Every error is a {@link WebException} that names the field.
 */
final class Fields implements FieldSource {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();
  // Bounds the digits and the exponent, and so the cost of any arithmetic.
  private static final Pattern DECIMAL_SYNTAX =
      Pattern.compile("-?\\d{1,40}(\\.\\d{1,40})?([eE][-+]?\\d{1,2})?");

  private final JsonNode object;
  private final String namePrefix;

  private Fields(JsonNode object, String namePrefix) {
    this.object = object;
    this.namePrefix = namePrefix;
  }

  static Fields parseBody(byte[] body) {
    try {
      JsonNode root = JSON.readTree(body);
      if (!root.isObject()) {
        throw WebException.ofBadRequest(
            "the body must be a JSON object, found " + root.getNodeType());
      }
      return new Fields(root, "");
    } catch (JsonProcessingException exception) {
      throw WebException.ofBadRequest(
          "the body is not valid JSON: " + exception.getOriginalMessage());
    } catch (IOException | NumberFormatException exception) {
      throw WebException.ofBadRequest("the body is not valid JSON: " + exception.getMessage());
    }
  }

  static Fields parseParameters(Map<String, List<String>> parameters) {
    ObjectNode object = JSON.createObjectNode();
    parameters.forEach(
        (name, values) -> {
          if (values.size() > 1) {
            throw WebException.ofBadRequest(name + " appears more than once");
          }
          object.put(name, values.getFirst());
        });
    return new Fields(object, "");
  }

  /** Refuses any other field, so that a misspelled option is never ignored. */
  void allowFields(List<String> names) {
    for (var property : object.properties()) {
      if (hasField(property.getKey()) && !names.contains(property.getKey())) {
        throw createError(
            property.getKey(), "is unknown; the fields are " + String.join(", ", names));
      }
    }
  }

  @Override
  public boolean hasField(String name) {
    return object.hasNonNull(name);
  }

  /** A whole number counts as its digits. */
  String getString(String name) {
    JsonNode value = getValue(name);
    if (!value.isTextual() && !value.isIntegralNumber()) {
      throw createError(name, "must be a string, found " + value);
    }
    return value.asText();
  }

  @Override
  public String getClientOrderId(String name) {
    String id = getString(name);
    if (!ClientOrderId.isValid(id)) {
      throw createError(
          name, "must be 1 to " + ClientOrderId.MAX_LENGTH + " printable ASCII characters");
    }
    return id;
  }

  @Override
  public BigDecimal getDecimal(String name) {
    JsonNode value = getValue(name);
    if (!DECIMAL_SYNTAX.matcher(value.asText()).matches()) {
      throw createError(name, "must be a number, found " + value);
    }
    return new BigDecimal(value.asText());
  }

  long getLong(String name, long min, long max) {
    BigDecimal value = getDecimal(name);
    long whole = value.longValue();
    if (value.compareTo(BigDecimal.valueOf(whole)) != 0 || whole < min || whole > max) {
      throw createError(name, "must be an integer from " + min + " to " + max + ", found " + value);
    }
    return whole;
  }

  @Override
  public boolean getFlag(String name) {
    if (hasField(name) && !getValue(name).isBoolean()) {
      throw createError(name, "must be true or false, found " + getValue(name));
    }
    return object.path(name).booleanValue();
  }

  /** Returns the one of {@code choices} whose name the field has, in any letter case. */
  <E extends Enum<E>> E getEnum(String name, List<E> choices) {
    String text = getString(name);
    for (E choice : choices) {
      if (choice.name().equalsIgnoreCase(text)) {
        return choice;
      }
    }
    throw createError(
        name,
        "must be one of " + choices.toString().toLowerCase(Locale.ROOT) + ", found '" + text + "'");
  }

  @Override
  public <E extends Enum<E>> E getEnum(String name, Class<E> type) {
    return getEnum(name, List.of(type.getEnumConstants()));
  }

  List<Fields> getObjects(String name, int maxCount) {
    JsonNode array = getValue(name);
    if (!array.isArray()
        || array.size() > maxCount
        || !array.valueStream().allMatch(JsonNode::isObject)) {
      throw createError(name, "must be an array of at most " + maxCount + " objects");
    }
    return IntStream.range(0, array.size())
        .mapToObj(index -> new Fields(array.get(index), name + "[" + index + "]."))
        .toList();
  }

  @Override
  public WebException createError(String name, String problem) {
    return WebException.ofBadRequest(namePrefix + name + " " + problem);
  }

  private JsonNode getValue(String name) {
    if (!hasField(name)) {
      throw createError(name, "is missing");
    }
    return object.get(name);
  }
}
