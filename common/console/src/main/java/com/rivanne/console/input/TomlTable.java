package com.rivanne.console.input;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import com.rivanne.console.InputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A table of a TOML file. Every error is an {@link InputException} that names file and key. */
public final class TomlTable {

  private final JsonNode table;
  private final String location;

  private TomlTable(JsonNode table, String location) {
    this.table = table;
    this.location = location;
  }

  /** Reads the root table, whose {@code version} key must be {@code expectedVersion}. */
  public static TomlTable readFile(Path file, int expectedVersion) throws IOException {
    return parseText(TextFiles.readText(file), file, expectedVersion);
  }

  /** Like {@link #readFile}, as if {@code file} held {@code text}. */
  public static TomlTable parseText(String text, Path file, int expectedVersion) {
    TomlTable root = parseText(text, file);
    int version = root.getInt("version", 0, Integer.MAX_VALUE);
    if (version != expectedVersion) {
      throw root.createError("expected version " + expectedVersion + ", found " + version);
    }
    return root;
  }

  /** Returns the root table of a file that needs no {@code version} key. */
  public static TomlTable parseText(String text, Path file) {
    try {
      return new TomlTable(
          new TomlMapper().readTree(text.replaceFirst("^\\uFEFF", "")), file.toString());
    } catch (JsonProcessingException exception) {
      throw new InputException(describeSyntaxError(text, file, exception), exception);
    }
  }

  /** Returns this table with each of its own keys replaced by {@code normalizer}'s result. */
  public TomlTable normalizeKeys(UnaryOperator<String> normalizer) {
    ObjectNode normalized = JsonNodeFactory.instance.objectNode();
    for (var property : table.properties()) {
      String key = normalizer.apply(property.getKey());
      if (normalized.replace(key, property.getValue()) != null) {
        throw createError("key '" + property.getKey() + "' repeats " + key);
      }
    }
    return new TomlTable(normalized, location);
  }

  /** Refuses any other key, which is most likely misspelled. */
  public void allowKeys(String... keys) {
    for (var property : table.properties()) {
      if (!List.of(keys).contains(property.getKey())) {
        throw createError(
            "unknown key '" + property.getKey() + "'; the keys are " + String.join(", ", keys));
      }
    }
  }

  public boolean hasKey(String key) {
    return table.has(key);
  }

  public int getInt(String key, int min, int max) {
    Predicate<JsonNode> isInRange =
        value ->
            value.isIntegralNumber()
                && value.canConvertToInt()
                && value.intValue() >= min
                && value.intValue() <= max;
    return getValue(key, isInRange, "an integer from " + min + " to " + max).intValue();
  }

  public boolean getBoolean(String key) {
    return getValue(key, JsonNode::isBoolean, "true or false").booleanValue();
  }

  public String getString(String key) {
    return getValue(key, JsonNode::isTextual, "a quoted string").textValue();
  }

  /** {@code parser} may throw {@link InputException} or {@link IllegalArgumentException}. */
  public <T> T parseString(String key, Function<String, T> parser) {
    return parseValue(key, getString(key), parser);
  }

  /** As {@link #parseString}, for each string of an array, or for a single one. */
  public <T> List<T> parseStrings(String key, Function<String, T> parser) {
    List<String> texts = table.path(key).isTextual() ? List.of(getString(key)) : getStrings(key);
    return texts.stream().map(text -> parseValue(key, text, parser)).toList();
  }

  private <T> T parseValue(String key, String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (InputException | IllegalArgumentException exception) {
      throw createError("invalid " + key + ": " + exception.getMessage());
    }
  }

  public List<String> getStrings(String key) {
    return getArray(key, JsonNode::isTextual, "strings")
        .valueStream()
        .map(JsonNode::textValue)
        .toList();
  }

  public List<TomlTable> getTables(String key) {
    JsonNode array = getArray(key, JsonNode::isObject, "tables");
    return IntStream.range(0, array.size())
        .mapToObj(
            index ->
                new TomlTable(array.get(index), location + ", " + key + " entry " + (index + 1)))
        .toList();
  }

  public InputException createError(String problem) {
    return new InputException(location + ": " + problem);
  }

  /** Names a character such as a curly quote, which pasted text brings and an editor may hide. */
  private static String describeSyntaxError(
      String text, Path file, JsonProcessingException exception) {
    if (exception.getLocation() == null) {
      return file + ": " + exception.getOriginalMessage();
    }
    int lineNumber = exception.getLocation().getLineNr();
    String hint =
        text.lines()
            .skip(Math.max(0, lineNumber - 1))
            .limit(1)
            .flatMapToInt(String::codePoints)
            .filter(codePoint -> codePoint > '~' && codePoint != '\uFEFF')
            .mapToObj(
                codePoint ->
                    " (the line has U+%04X %s)".formatted(codePoint, Character.getName(codePoint)))
            .findFirst()
            .orElse("");
    return file + ", line " + lineNumber + ": " + exception.getOriginalMessage() + hint;
  }

  private JsonNode getArray(String key, Predicate<JsonNode> isValidElement, String elementType) {
    return getValue(
        key,
        value -> value.isArray() && value.valueStream().allMatch(isValidElement),
        "an array of " + elementType);
  }

  private JsonNode getValue(String key, Predicate<JsonNode> isValid, String expectedType) {
    JsonNode value = table.get(key);
    if (value == null) {
      throw createError("key '" + key + "' is missing");
    }
    if (!isValid.test(value)) {
      throw createError(key + " must be " + expectedType + ", found " + value);
    }
    return value;
  }
}
