package com.rivanne.load.workload;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Reads workloads from TOML. A workload overrides the settings of "open", and a phase overrides the
 * workload's flow. Every failure is an {@link InvalidWorkloadException}.
 */
public final class WorkloadLoader {
  private static final List<String> BUILT_IN_NAMES =
      List.of("open", "quoting", "news", "normal", "opening-auction");
  private static final int MAX_FILE_BYTES = 1 << 20;
  // An override replaces these tables as a whole, so that an omitted weight is zero.
  private static final Set<String> WEIGHT_TABLES =
      Set.of("mix", "aggressive_types", "cancel_targets", "id_schemes");
  private static final TomlMapper MAPPER =
      TomlMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .build();

  private WorkloadLoader() {}

  /** Loads the built-in workload of this name, or else the file at this path. */
  public static Workload loadWorkload(String nameOrPath) {
    String name = nameOrPath.toLowerCase(Locale.ROOT);
    return parseWorkload(
        nameOrPath, BUILT_IN_NAMES.contains(name) ? readBuiltIn(name) : readFile(nameOrPath));
  }

  /** Parses {@code toml}; {@code sourceName} appears in error messages. */
  public static Workload parseWorkload(String sourceName, String toml) {
    try {
      ObjectNode settings =
          (ObjectNode) mergeTables(MAPPER.readTree(readBuiltIn("open")), MAPPER.readTree(toml));
      completePhases(settings);
      return MAPPER.treeToValue(settings, Workload.class);
    } catch (JsonMappingException e) {
      throw new InvalidWorkloadException(sourceName + formatPath(e) + ": " + describeError(e), e);
    } catch (JsonProcessingException e) {
      String line = e.getLocation() == null ? "" : ", line " + e.getLocation().getLineNr();
      throw new InvalidWorkloadException(sourceName + line + ": " + e.getOriginalMessage(), e);
    } catch (IllegalArgumentException e) {
      throw new InvalidWorkloadException(sourceName + ": " + e.getMessage(), e);
    }
  }

  /** Moves the workload's flow into each phase, and adds the phases' defaults. */
  private static void completePhases(ObjectNode settings) {
    JsonNode flow = settings.remove("flow");
    JsonNode phases = settings.path("phases");
    for (int index = 0; index < phases.size(); index++) {
      if (phases.get(index) instanceof ObjectNode phase) {
        if (!phase.has("duration_s")) {
          throw new IllegalArgumentException("phase " + (index + 1) + " has no duration_s");
        }
        phase.putIfAbsent("name", phase.textNode("phase-" + (index + 1)));
        phase.putIfAbsent("rate_factor", phase.numberNode(1));
        phase.putIfAbsent("flow", phase.objectNode());
        phase.replace("flow", mergeTables(flow, phase.path("flow")));
      }
    }
  }

  private static JsonNode mergeTables(JsonNode base, JsonNode overrides) {
    if (!(base instanceof ObjectNode table) || !overrides.isObject()) {
      return overrides;
    }
    ObjectNode merged = table.deepCopy();
    for (Map.Entry<String, JsonNode> override : overrides.properties()) {
      String key = override.getKey();
      JsonNode value = override.getValue();
      merged.replace(key, WEIGHT_TABLES.contains(key) ? value : mergeTables(base.path(key), value));
    }
    return merged;
  }

  private static String readBuiltIn(String name) {
    try (InputStream input = WorkloadLoader.class.getResourceAsStream(name + ".toml")) {
      return new String(Objects.requireNonNull(input).readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String readFile(String path) {
    try (InputStream input = Files.newInputStream(Path.of(path))) {
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new IOException("larger than " + MAX_FILE_BYTES + " bytes");
      }
      return new String(bytes, StandardCharsets.UTF_8).replaceFirst("^\uFEFF", "");
    } catch (NoSuchFileException e) {
      throw new InvalidWorkloadException(
          "workload '" + path + "' is neither a file nor one of " + BUILT_IN_NAMES, e);
    } catch (IOException e) {
      throw new InvalidWorkloadException("cannot read " + path + ": " + e.getMessage(), e);
    }
  }

  /** Formats the location of a setting as in ", at phases.2.flow", counting phases from 1. */
  private static String formatPath(JsonMappingException error) {
    return error.getPath().isEmpty()
        ? ""
        : error.getPath().stream()
            .map(step -> Objects.toString(step.getFieldName(), String.valueOf(step.getIndex() + 1)))
            .collect(Collectors.joining(".", ", at ", ""));
  }

  private static String describeError(JsonMappingException error) {
    if (error instanceof UnrecognizedPropertyException unknown) {
      return "unknown setting, expected one of " + unknown.getKnownPropertyIds();
    }
    if (error instanceof InvalidFormatException invalid && invalid.getTargetType().isEnum()) {
      String names = Arrays.toString(invalid.getTargetType().getEnumConstants());
      return "'" + invalid.getValue() + "' is not one of " + names.toLowerCase(Locale.ROOT);
    }
    return error.getCause() instanceof IllegalArgumentException outOfRange
        ? String.valueOf(outOfRange.getMessage())
        : "the value has the wrong type or is too large";
  }
}
