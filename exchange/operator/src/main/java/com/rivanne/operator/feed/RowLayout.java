package com.rivanne.operator.feed;

import java.util.function.LongFunction;
import java.util.function.UnaryOperator;

/**
 * The text around the values of a row, which is {@code prefix firm assetCell change suffix}.
 *
 * @param prefix gets the epoch
 * @param assetCell gets {@code CASH} or a symbol, and adds the separators on both sides
 * @param rowSeparator stands between two rows of one epoch
 */
public record RowLayout(
    LongFunction<String> prefix,
    UnaryOperator<String> assetCell,
    String suffix,
    String rowSeparator) {
  /** The text that an epoch's hash covers. No symbol has a tab or a line break. */
  static final RowLayout TSV = ofDelimited("\t", UnaryOperator.identity());

  static final RowLayout JSON =
      new RowLayout(
          _ -> "{\"firm\":",
          asset ->
              ",\"asset\":\""
                  + asset.replace("\\", "\\\\").replace("\"", "\\\"")
                  + "\",\"change\":\"",
          "\"}",
          ",");

  /** Returns the layout of the lines {@code epoch,firm,asset,change}. */
  public static RowLayout ofDelimited(String delimiter, UnaryOperator<String> assetEscaper) {
    return new RowLayout(
        epoch -> epoch + delimiter,
        asset -> delimiter + assetEscaper.apply(asset) + delimiter,
        "\n",
        "");
  }
}
