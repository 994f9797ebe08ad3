package com.rivanne.configuration;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.console.InputException;
import com.rivanne.protocol.FirmSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Sets of firms as users write them: {@code 1-10,42} or {@code all}. */
public final class FirmRanges {
  public static final String ALL = "all";

  private static final Pattern RANGE = Pattern.compile("(\\d{1,9})(?:\\s*-\\s*(\\d{1,9}))?");

  private FirmRanges() {}

  /** Parses {@link #ALL}, or ranges of firms up to {@code maxFirm}. */
  public static FirmSet parseFirms(String text, int maxFirm) {
    return text.strip().equalsIgnoreCase(ALL)
        ? ClusterConfig.ALL_FIRMS
        : parseRanges(text, maxFirm);
  }

  public static FirmSet parseRanges(String text, int maxFirm) {
    IntStream.Builder bounds = IntStream.builder();
    for (String range : text.split(",", -1)) {
      Matcher matcher = RANGE.matcher(range.strip());
      if (!matcher.matches()) {
        throw new InputException("'" + range + "' is not a firm or a range such as 1-10");
      }
      int firstFirm = Integer.parseInt(matcher.group(1));
      int lastFirm = matcher.group(2) == null ? firstFirm : Integer.parseInt(matcher.group(2));
      if (firstFirm < 1 || lastFirm < firstFirm || lastFirm > maxFirm) {
        throw new InputException("'" + range + "' is not an ascending range in 1-" + maxFirm);
      }
      bounds.add(firstFirm).add(lastFirm);
    }
    return FirmSet.ofRanges(bounds.build().toArray());
  }

  public static String formatFirms(FirmSet firms) {
    return firms.equals(ClusterConfig.ALL_FIRMS) ? ALL : firms.toString();
  }
}
