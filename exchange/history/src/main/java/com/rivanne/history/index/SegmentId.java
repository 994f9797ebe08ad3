package com.rivanne.history.index;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names a segment by its contents, so that a file name means the same bytes on every replica.
 *
 * @param firstTable number of the first recent table whose entries it holds, from 0
 * @param level number of merges that its entries have gone through
 */
public record SegmentId(long firstTable, int level) {
  private static final Pattern FILE_NAME = Pattern.compile("ids-(\\d{12})-(\\d{1,2})\\.runs");

  /** Returns null for the name of any other kind of file. */
  public static @Nullable SegmentId parseFileName(String fileName) {
    Matcher matcher = FILE_NAME.matcher(fileName);
    return matcher.matches()
        ? new SegmentId(Long.parseLong(matcher.group(1)), Integer.parseInt(matcher.group(2)))
        : null;
  }

  /** Returns a name that sorts by {@code firstTable}. */
  public String getFileName() {
    return String.format(Locale.ROOT, "ids-%012d-%d.runs", firstTable, level);
  }
}
