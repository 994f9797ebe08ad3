package com.rivanne.console.input;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the numbers of one file, which may use a decimal point or a decimal comma, but not both,
 * and may group digits. A value such as {@code 1,234} fits both notations. It follows the notation
 * of earlier values, or else fixes the notation that later values must follow.
 */
final class NumberParser {
  private static final int MAX_LENGTH = 100;
  private static final Pattern POINT_NUMBER = compileNotation("\\.", ",");
  private static final Pattern COMMA_NUMBER = compileNotation(",", ".");
  private static final Pattern GROUPING_SPACES = Pattern.compile("[\\h'’]");

  private @Nullable String firstPointValue;
  private @Nullable String firstCommaValue;
  private boolean commaConfirmed;

  /** Returns whether a decimal comma was assumed, with no unambiguous value to confirm it. */
  boolean isAmbiguous() {
    return firstCommaValue != null && !commaConfirmed;
  }

  /**
   * Parses {@code text}, or throws NumberFormatException with a message that can follow the value.
   *
   * @param wholeExpected whether a lone separator before three digits more likely groups them
   */
  BigDecimal parseNumber(String text, boolean wholeExpected) {
    boolean fitsPoint = text.length() <= MAX_LENGTH && POINT_NUMBER.matcher(text).matches();
    boolean fitsComma = text.length() <= MAX_LENGTH && COMMA_NUMBER.matcher(text).matches();
    if (!fitsPoint && !fitsComma) {
      throw new NumberFormatException("is not a number");
    }
    String digits = GROUPING_SPACES.matcher(text).replaceAll("");
    if (!text.contains(".") && !text.contains(",")) {
      return new BigDecimal(digits);
    }
    boolean decimalComma =
        (fitsPoint && fitsComma) ? assumeDecimalComma(text, wholeExpected) : fitsComma;
    commaConfirmed |= !fitsPoint;
    recordNotation(text, decimalComma);
    return new BigDecimal(
        decimalComma ? digits.replace(".", "").replace(',', '.') : digits.replace(",", ""));
  }

  private boolean assumeDecimalComma(String text, boolean wholeExpected) {
    if (firstPointValue != null || firstCommaValue != null) {
      return firstCommaValue != null;
    }
    return text.contains(wholeExpected ? "." : ",");
  }

  private void recordNotation(String text, boolean decimalComma) {
    String conflictingValue = decimalComma ? firstPointValue : firstCommaValue;
    if (conflictingValue != null) {
      throw new NumberFormatException(
          "and the earlier '"
              + conflictingValue
              + "' imply different decimal separators; write numbers like 1234.5");
    }
    if (decimalComma && firstCommaValue == null) {
      firstCommaValue = text;
    } else if (!decimalComma && firstPointValue == null) {
      firstPointValue = text;
    }
  }

  private static Pattern compileNotation(String decimalSeparator, String groupingSeparator) {
    String wholePart = "(\\d+|[1-9]\\d{0,2}([" + groupingSeparator + "\\h'’]\\d{3})+)";
    String mantissa = wholePart + "(" + decimalSeparator + "\\d*)?|" + decimalSeparator + "\\d+";
    return Pattern.compile("[-+]?(" + mantissa + ")([eE][-+]?\\d{1,3})?");
  }
}
