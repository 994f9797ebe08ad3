package com.rivanne.cli.control;

import com.rivanne.cluster.control.CreditLimits;
import com.rivanne.cluster.control.FirmValues;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Prices;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * One row of output: a credit limit, its cap on each shard, or the bound that follows from both.
 */
record CreditRule(String name, FirmSet firms, BigDecimal value) {
  /** Returns the rules of those of {@code firms} that have a limit or a cap. */
  static List<CreditRule> listRules(CreditLimits limits, FirmSet firms) {
    List<CreditRule> rules = new ArrayList<>();
    addRules(rules, "gross", limits.maxGross(), limits, firms);
    addRules(rules, "net", limits.maxNet(), limits, firms);
    // A cap is stored until its firm gets a limit.
    limits
        .shardCaps()
        .withValue(limits.listLimitedFirms(), 0)
        .groupFirmsByValue()
        .forEach(
            (cap, owners) -> {
              FirmSet selected = FirmSet.of(owners.streamFirms().filter(firms::contains).toArray());
              if (!selected.isEmpty()) {
                rules.add(new CreditRule("unused_shard_cap", selected, Prices.toDecimal(cap)));
              }
            });
    return rules;
  }

  private static void addRules(
      List<CreditRule> rules, String kind, FirmValues values, CreditLimits limits, FirmSet firms) {
    Map<String, IntFunction<BigDecimal>> amountsByName = new LinkedHashMap<>();
    amountsByName.put("max_" + kind + "_exposure", firm -> Prices.toDecimal(values.getValue(firm)));
    amountsByName.put(
        kind + "_shard_cap",
        firm -> Prices.toDecimal(limits.getShardCap(firm, values.getValue(firm))));
    amountsByName.put(
        kind + "_exposure_bound", firm -> limits.computeBound(firm, values.getValue(firm)));
    // Every amount is the same from one of these firms up to the next.
    int[] starts =
        IntStream.concat(
                values.streamRunStarts(),
                IntStream.concat(
                    limits.shardCaps().streamRunStarts(),
                    FirmValues.EMPTY.withValue(firms, 1).streamRunStarts()))
            .sorted()
            .distinct()
            .toArray();
    amountsByName.forEach(
        (name, amounts) -> {
          Map<BigDecimal, IntStream.Builder> boundsByAmount = new LinkedHashMap<>();
          for (int index = 0; index < starts.length - 1; index++) {
            if (firms.contains(starts[index]) && values.getValue(starts[index]) != 0) {
              boundsByAmount
                  .computeIfAbsent(amounts.apply(starts[index]), _ -> IntStream.builder())
                  .add(starts[index])
                  .add(starts[index + 1] - 1);
            }
          }
          boundsByAmount.forEach(
              (amount, bounds) ->
                  rules.add(
                      new CreditRule(name, FirmSet.ofRanges(bounds.build().toArray()), amount)));
        });
  }
}
