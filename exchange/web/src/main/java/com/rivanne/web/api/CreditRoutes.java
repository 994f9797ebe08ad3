package com.rivanne.web.api;

import com.rivanne.client.CreditUsage;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.control.CreditClient;
import com.rivanne.web.server.SharedResult;
import com.rivanne.web.server.WebResponse;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves the firms' usage of their credit limits. Thread-safe. */
final class CreditRoutes {
  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(3);
  private static final int WARNING_PERCENT = 80;
  private static final int MAX_WARNING_COUNT = 1_000;

  private final SharedResult<Warnings> warnings;

  private record UsageBody(
      int firm,
      @Nullable String grossExposure,
      @Nullable String maxGrossExposure,
      @Nullable String netExposure,
      @Nullable String maxNetExposure,
      @Nullable String longExposure,
      @Nullable String shortExposure,
      @Nullable String usedPercent) {}

  private record WarningsBody(List<UsageBody> firms, long firmCount, List<Integer> staleShards) {}

  /** The firms above the warning level, from the highest share down. */
  private record Warnings(List<CreditUsage> firms, List<Integer> staleShards) {}

  CreditRoutes(OperatorSession peers) {
    CreditClient client = new CreditClient(peers, NODE_TIMEOUT);
    warnings =
        SharedResult.createSerial(
            () ->
                client
                    .readUsage(ClusterConfig.ALL_FIRMS, WARNING_PERCENT)
                    .thenApply(CreditRoutes::sortWarnings));
  }

  CompletableFuture<WebResponse> readUsage(Caller caller, Fields fields) {
    fields.allowFields(List.of("firm"));
    return caller
        .resolveScope(fields)
        .thenCompose(
            scope ->
                caller
                    .client()
                    .queryCreditUsage(scope.firm())
                    .thenApply(
                        usage ->
                            WebResponse.ofJson(describeUsage(scope.firm(), usage.orElse(null)))));
  }

  CompletableFuture<WebResponse> listWarnings(Caller caller, Fields fields) {
    fields.allowFields(List.of());
    return warnings
        .awaitResult(caller.requestScope())
        .thenApply(
            all -> {
              List<CreditUsage> permitted =
                  all.firms().stream()
                      .filter(usage -> caller.credential().firms().contains(usage.firm()))
                      .toList();
              return WebResponse.ofJson(
                  new WarningsBody(
                      permitted.stream()
                          .limit(MAX_WARNING_COUNT)
                          .map(usage -> describeUsage(usage.firm(), usage))
                          .toList(),
                      permitted.size(),
                      all.staleShards()));
            });
  }

  private static Warnings sortWarnings(CreditClient.Usage usage) {
    return new Warnings(
        usage.rows().stream()
            .sorted(Comparator.comparingDouble(row -> -row.exposure().getUsedPercent()))
            .map(row -> CreditUsage.of(row.firm(), row.exposure()))
            .toList(),
        List.copyOf(usage.staleShards()));
  }

  private static UsageBody describeUsage(int firm, @Nullable CreditUsage usage) {
    return new UsageBody(
        firm,
        formatAmount(usage, CreditUsage::grossExposure),
        formatAmount(usage, CreditUsage::maxGrossExposure),
        formatAmount(usage, CreditUsage::getNetExposure),
        formatAmount(usage, CreditUsage::maxNetExposure),
        formatAmount(usage, CreditUsage::longExposure),
        formatAmount(usage, CreditUsage::shortExposure),
        formatAmount(usage, CreditUsage::getUsedPercent));
  }

  private static @Nullable String formatAmount(
      @Nullable CreditUsage usage, Function<CreditUsage, @Nullable BigDecimal> field) {
    BigDecimal amount = usage == null ? null : field.apply(usage);
    return amount == null ? null : amount.toPlainString();
  }
}
