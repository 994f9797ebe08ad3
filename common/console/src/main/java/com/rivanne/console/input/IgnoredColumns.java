package com.rivanne.console.input;

import java.util.List;

/**
 * The unknown columns of a CSV file that may hold values.
 *
 * @param names header names, matched as the known ones are, or column numbers from 1
 */
public record IgnoredColumns(List<String> names, boolean includesAll) {
  public static final IgnoredColumns NONE = new IgnoredColumns(List.of(), false);
  public static final IgnoredColumns ALL = new IgnoredColumns(List.of(), true);

  public static IgnoredColumns of(List<String> names) {
    return new IgnoredColumns(List.copyOf(names), false);
  }

  boolean namesColumn(int index, String headerName) {
    String normalizedName = CsvHeader.normalizeName(headerName);
    return names.stream()
        .anyMatch(
            name ->
                name.equals(Integer.toString(index + 1))
                    || CsvHeader.normalizeName(name).equals(normalizedName));
  }
}
