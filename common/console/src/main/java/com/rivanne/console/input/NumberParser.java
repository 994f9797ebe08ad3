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
  private boolean notationConfirmed;
  private boolean commaSuggested;

  /**
   * Returns whether a value suggests a decimal comma, and no unambiguous one shows the notation.
   */
  boolean isAmbiguous() {
    return commaSuggested && !notationConfirmed;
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
    boolean decimalComma = fitsComma;
    if (fitsPoint && fitsComma) {
      boolean suggestsComma = text.contains(wholeExpected ? "." : ",");
      commaSuggested |= suggestsComma;
      decimalComma = firstCommaValue != null || (firstPointValue == null && suggestsComma);
    } else {
      notationConfirmed = true;
    }
    recordNotation(text, decimalComma);
    return new BigDecimal(
        decimalComma ? digits.replace(".", "").replace(',', '.') : digits.replace(",", ""));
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
