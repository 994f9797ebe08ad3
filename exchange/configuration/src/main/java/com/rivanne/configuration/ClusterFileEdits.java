package com.rivanne.configuration;

import com.rivanne.console.InputException;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Edits the text of {@code cluster.toml}, because a TOML writer would drop its comments. */
final class ClusterFileEdits {
  private ClusterFileEdits() {}

  /** Replaces the first value of {@code key} in {@code text}, if there is one. */
  static String replaceValue(String text, String key, String value) {
    return text.replaceFirst(createAssignmentRegex(key), "$1" + Matcher.quoteReplacement(value));
  }

  /** Removes the first assignment of {@code key}, but not a comment that follows it. */
  static String removeKey(String text, String key) {
    return text.replaceFirst(createAssignmentRegex(key) + "\\h*\\R?", "");
  }

  /** Inserts {@code line} after the first assignment of {@code key}. */
  static String insertLineAfter(String text, String key, String line) {
    String separator = text.contains("\r\n") ? "\r\n" : "\n";
    return text.replaceFirst(
        createAssignmentRegex(key) + ".*", "$0" + separator + Matcher.quoteReplacement(line));
  }

  /** Durably writes {@code text} if it parses as {@code expected}, and otherwise throws. */
  static void writeVerifiedText(
      ClusterDirectory directory, String text, Deployment expected, String editedKeys)
      throws IOException {
    String refusal =
        "cannot edit %s in %s; write each as KEY = VALUE on one line, and repeat the command"
            .formatted(editedKeys, directory.getConfigFile());
    Deployment parsed;
    try {
      parsed = ClusterFileReader.parseDeployment(text, directory);
    } catch (InputException exception) {
      throw new InputException(refusal, exception);
    }
    if (!parsed.equals(expected)) {
      throw new InputException(refusal);
    }
    DurableFiles.writeFile(directory.getConfigFile(), text);
  }

  /** Writes the zone and rack of {@code addresses} into the text of one node's table. */
  static String setLabels(String section, NodeAddresses addresses) {
    return setLabel(setLabel(section, "rack", addresses.rack()), "zone", addresses.zone());
  }

  private static String setLabel(String section, String key, @Nullable String label) {
    if (label == null) {
      return removeKey(section, key);
    }
    String value = '"' + label + '"';
    return Pattern.compile(createAssignmentRegex(key)).matcher(section).find()
        ? replaceValue(section, key, value)
        : insertLineAfter(section, "role", key + " = " + value);
  }

  static String setInitialInstrumentCount(String text, int count) {
    String key = ClusterFileReader.INITIAL_INSTRUMENT_COUNT_KEY;
    return insertLineAfter(removeKey(text, key), "cluster_id", key + " = " + count);
  }

  /** Group 1 is all that precedes the value. No edited value can contain {@code #}. */
  private static String createAssignmentRegex(String key) {
    return "(?m)^(\\uFEFF?\\h*[\"']?" + key + "[\"']?\\h*=\\h*+)[^#\\r\\n]*[^#\\s]";
  }
}
