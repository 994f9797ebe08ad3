package com.rivanne.testkit;

import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Builds FIX 4.4 messages without an engine, which would reorder or refuse their fields. */
public final class FixText {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss", Locale.ROOT);

  private FixText() {}

  /** Adds the framing and a SendingTime to {@code fields}, such as {@code 35=0|34=2|}. */
  public static String encodeMessage(String fields) {
    return encodeMessage("FIX.4.4", fields);
  }

  /** As {@link #encodeMessage(String)}, with another BeginString. */
  public static String encodeMessage(String beginString, String fields) {
    String time = TIME_FORMAT.format(LocalDateTime.now(ZoneOffset.UTC));
    String body = fields.replaceFirst("\\|", "|52=" + time + "|");
    String text = ("8=" + beginString + "|9=" + body.length() + "|" + body).replace('|', '\u0001');
    return text + String.format(Locale.ROOT, "10=%03d\u0001", text.chars().sum() % 256);
  }
}
