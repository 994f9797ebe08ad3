package com.rivanne.deployment.planning;

import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reconciles computed heap sizes with a user's JVM options. The JVM takes the last of each. */
public final class HeapOptions {
  private static final String SIZE_REGEX = "(\\d{1,18})([kKmMgGtT]?)";
  private static final Pattern INITIAL_HEAP = Pattern.compile("-Xms" + SIZE_REGEX);
  private static final Pattern MAX_HEAP = Pattern.compile("(?:-Xmx|-XX:MaxHeapSize=)" + SIZE_REGEX);

  private HeapOptions() {}

  /**
   * Returns the options to append to {@code computedOptions}: {@code userOptions}, after one that
   * lowers the computed initial heap to their maximum. The JVM would otherwise not start.
   */
  public static List<String> fitUserOptions(
      List<String> computedOptions, List<String> userOptions) {
    long maxBytes = findLastSize(MAX_HEAP, userOptions).orElse(Long.MAX_VALUE);
    return findLastSize(INITIAL_HEAP, computedOptions).orElse(0) <= maxBytes
        ? userOptions
        : Stream.concat(Stream.of("-Xms" + maxBytes), userOptions.stream()).toList();
  }

  private static OptionalLong findLastSize(Pattern pattern, List<String> options) {
    return options.reversed().stream()
        .map(pattern::matcher)
        .filter(Matcher::matches)
        .mapToLong(
            match ->
                Long.parseLong(match.group(1))
                    << (10 * " kmgt".indexOf(match.group(2).toLowerCase(Locale.ROOT))))
        .findFirst();
  }
}
