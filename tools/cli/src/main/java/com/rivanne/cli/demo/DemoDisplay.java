package com.rivanne.cli.demo;

import com.rivanne.audit.AuditReport;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.Role;
import com.rivanne.deployment.planning.Machine;
import com.rivanne.load.LoadProgress;
import com.rivanne.load.PhaseReport;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Help.Ansi;

/** Prints the demo's progress to stderr and its summary to stdout, in colour on a terminal. */
final class DemoDisplay {
  private static final int BAR_WIDTH_AT_BURST_RATE = 20;
  private static final int MAX_BAR_WIDTH = 26;

  private final PrintWriter out;
  private final PrintWriter err;
  private final double burstRate;

  DemoDisplay(PrintWriter out, PrintWriter err, double burstRate) {
    this.out = out;
    this.err = err;
    this.burstRate = burstRate;
  }

  void printStart(ClusterConfig config) {
    err.println(applyStyle("bold", "[1/3] Starting " + config.nodes().size() + " node processes"));
    err.printf(
        Locale.ROOT,
        "      %d matching nodes with %d replicated shards, %d ledger nodes, %d gateways%n"
            + "      %,d instruments, %,d firms%n%n",
        config.getNodes(Role.MATCHING).size(),
        config.getShardCount(),
        config.getNodes(Role.LEDGER).size(),
        config.getNodes(Role.GATEWAY).size(),
        config.instruments().size(),
        config.firmCount());
  }

  void printDashboard(String url) {
    err.printf("      Watch it live: %s%n%n", url);
  }

  void printBurstStart(Machine machine) {
    err.println(applyStyle("bold", "[2/3] Opening the market"));
    err.printf(
        Locale.ROOT,
        "      Filling the books, then a burst of %,.0f requests/s (CPU cores: %d)%n%n",
        burstRate,
        machine.coreCount());
    printRow("time", "", "answers/s", "ack p50", "ack p99", "epoch lag");
  }

  void printProgress(int elapsedS, LoadProgress progress) {
    long barWidth = Math.round(BAR_WIDTH_AT_BURST_RATE * progress.resultRate() / burstRate);
    printRow(
        elapsedS + " s",
        "#".repeat(Math.clamp(barWidth, 0, MAX_BAR_WIDTH)),
        formatCount(progress.resultRate()),
        formatLatency(progress.ackP50Ms()),
        formatLatency(progress.ackP99Ms()),
        formatCount(progress.lagEpochs()));
  }

  void printKill(KilledLeader leader) {
    err.println(applyStyle("bold,red", "  >>> kill -9 " + describeLeader(leader)));
  }

  void printRestart(KilledLeader leader) {
    err.println(
        applyStyle("bold,yellow", "  >>> restarting " + leader.node().name() + " from its disk"));
  }

  void printAuditStart() {
    err.println();
    err.println(applyStyle("bold", "[3/3] Auditing"));
    err.printf("      Recomputing every epoch from the fills, and comparing all replicas%n%n");
  }

  void printSummary(DemoResult result) {
    PhaseReport burst = result.load().burst();
    AuditReport audit = result.audit();
    out.printf(
        Locale.ROOT,
        """
        Requests    %,d answered; burst of %,d/s achieved, %,d/s offered
        Fault       killed and restarted %s
        Retried     %,d refused and %,d unknown in the burst
        Ack         p50 %s, p99 %s, max %s in the burst, fault included
        Settlement  %,d fills in %,d epochs; p99 %s, lag at most %d epochs
        Audit       %,d ledger rows and %d replicas compared, %d differences

        """,
        result.load().phases().stream().mapToLong(PhaseReport::requestCount).sum(),
        burst.achievedRate(),
        burst.offeredRate(),
        describeLeader(result.killedLeader()),
        burst.refusedCount(),
        burst.unknownCount(),
        formatLatency(burst.ackP50Ms()),
        formatLatency(burst.ackP99Ms()),
        formatLatency(burst.ackMaxMs()),
        audit.settledFillCount(),
        audit.settledEpoch(),
        formatLatency(burst.settleP99Ms()),
        burst.maxLagEpochs(),
        audit.rowCount(),
        audit.replicaCount(),
        audit.differenceCount());
    List<String> problems = result.listProblems();
    if (problems.isEmpty()) {
      out.println(
          applyStyle("bold,green", "PASSED")
              + "  Every request has one final result, and every fill settled once.");
    }
    problems.forEach(problem -> out.println(applyStyle("bold,red", "FAILED") + "  " + problem));
  }

  private void printRow(
      String time, String bar, String rate, String ackP50, String ackP99, String lag) {
    String paddedBar = bar + " ".repeat(MAX_BAR_WIDTH - bar.length());
    err.printf("      %4s  %s %9s %9s %9s %10s%n", time, paddedBar, rate, ackP50, ackP99, lag);
  }

  private static String describeLeader(KilledLeader leader) {
    return leader.node().name() + ", the leader of " + leader.shardCount() + " shards";
  }

  private static String formatCount(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  private static String formatLatency(double latencyMs) {
    return String.format(Locale.ROOT, latencyMs < 100 ? "%.1f ms" : "%,.0f ms", latencyMs);
  }

  private static String applyStyle(String style, String text) {
    return Ansi.AUTO.string("@|" + style + " " + text + "|@");
  }
}
