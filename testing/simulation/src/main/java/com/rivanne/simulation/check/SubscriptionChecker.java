package com.rivanne.simulation.check;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.simulation.history.Net;
import com.rivanne.simulation.history.Report;
import com.rivanne.simulation.history.Subscription;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Checks that a reader received exactly its part of the final reports and nets, in order. */
final class SubscriptionChecker {
  private SubscriptionChecker() {}

  static void checkSubscription(Subscription actual, Subscription reference, long lastEpoch) {
    Predicate<Report> isSelected =
        report ->
            report.kind().getTopic().isSelectedBy(actual.topicMask())
                && actual.firms().contains(report.firm());
    checkEqualItems(
        "P2: every reader sees the same reports in the same order",
        streamReports(actual.reports(), lastEpoch),
        streamReports(reference.reports(), lastEpoch).filter(isSelected));
    checkEqualItems(
        "P2: every reader sees the same busts in the same order",
        streamReports(actual.busts(), lastEpoch),
        streamReports(reference.busts(), lastEpoch).filter(isSelected));
    checkEqualItems(
        "P3: settled epochs are never revised",
        streamNets(actual, lastEpoch),
        streamNets(reference, lastEpoch)
            .filter(_ -> ReportTopic.NETS.isSelectedBy(actual.topicMask()))
            .filter(net -> actual.firms().contains(net.firm())));
  }

  /** Sorts stably by shard, because the reports of different shards interleave freely. */
  private static Stream<Report> streamReports(List<Report> reports, long lastEpoch) {
    return reports.stream()
        .filter(report -> report.epoch() <= lastEpoch)
        .sorted(Comparator.comparingInt(report -> OrderIds.getShard(report.orderId())));
  }

  private static Stream<Net> streamNets(Subscription subscription, long lastEpoch) {
    return subscription.nets().stream().filter(net -> net.epoch() <= lastEpoch);
  }

  private static void checkEqualItems(String rule, Stream<?> actualItems, Stream<?> expectedItems) {
    Object[] actual = actualItems.toArray();
    Object[] expected = expectedItems.toArray();
    int index = Arrays.mismatch(actual, expected);
    checkRule(
        index < 0,
        rule,
        "expected " + getItem(expected, index),
        "received " + getItem(actual, index));
  }

  private static Object getItem(Object[] items, int index) {
    return index >= 0 && index < items.length ? items[index] : "nothing";
  }
}
