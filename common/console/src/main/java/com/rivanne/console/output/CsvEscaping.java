package com.rivanne.console.output;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Inserts the apostrophes that keep a CSV cell text in a spreadsheet. */
public final class CsvEscaping {
  private static final int MAX_SPREADSHEET_DIGITS = 15;
  // The start of the cell, or a character at which a spreadsheet in another locale splits it.
  private static final String CELL_START = "(^|[;\\t\\r\\n])";
  // Apostrophes that precede a formula are escaped too, which makes the escaping reversible.
  private static final String BEFORE_FORMULA = "(?=['\" ]*+[-+=@])";
  private static final Pattern FORMULA = Pattern.compile(CELL_START + BEFORE_FORMULA);
  private static final Pattern ESCAPED_FORMULA = Pattern.compile(CELL_START + "'" + BEFORE_FORMULA);
  private static final Pattern SIGNED_NUMBER = Pattern.compile("[-+]\\d+(\\.\\d+)?");
  // A number, a boolean, or a date such as MAR-1.
  private static final Pattern CONVERTED_PREFIX =
      Pattern.compile(
          "(?i)\\P{L}|(true|false)$|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\\W*\\d");
  // An integer that is too short for scientific notation, or an ISO 8601 instant.
  private static final Pattern PRESERVED_TEXT =
      Pattern.compile("[1-9]\\d{0,10}|\\d{4}-\\d\\d-\\d\\dT[\\d:.]+Z");

  private CsvEscaping() {}

  /** Returns {@code text} with an apostrophe before each part that could be a formula. */
  public static String escapeFormulas(String text) {
    return hasFormulaCharacter(text) && !SIGNED_NUMBER.matcher(text).matches()
        ? FORMULA.matcher(text).replaceAll("$1'")
        : text;
  }

  /** Reverses {@link #escapeFormulas}. */
  public static String unescapeFormulas(String text) {
    return ESCAPED_FORMULA.matcher(text).replaceAll("$1");
  }

  /** Returns the text of {@code cell} with its formulas escaped. */
  static String formatCell(@Nullable Object cell) {
    String text = RowWriter.formatCell(cell);
    return cell instanceof Number ? text : escapeFormulas(text);
  }

  /** As {@link #formatCell}, and also escapes a cell that a spreadsheet would convert or round. */
  static String formatSpreadsheetCell(@Nullable Object cell) {
    String text = RowWriter.formatCell(cell);
    boolean isAltered =
        switch (cell) {
          case String _ ->
              CONVERTED_PREFIX.matcher(text).lookingAt() && !PRESERVED_TEXT.matcher(text).matches();
          case Long _, BigDecimal _ ->
              text.length() > MAX_SPREADSHEET_DIGITS
                  && new BigDecimal(text).stripTrailingZeros().precision() > MAX_SPREADSHEET_DIGITS;
          case null, default -> false;
        };
    String escaped = formatCell(cell);
    boolean hasEscapedStart = !escaped.equals(text) && FORMULA.matcher(text).lookingAt();
    return isAltered && !hasEscapedStart ? "'" + escaped : escaped;
  }

  /** Lets most cells of a large export skip the regular expressions. */
  private static boolean hasFormulaCharacter(String text) {
    for (int index = 0; index < text.length(); index++) {
      if ("-+=@".indexOf(text.charAt(index)) >= 0) {
        return true;
      }
    }
    return false;
  }
}
