package com.rivanne.cli.recovery;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.SecondsConverter;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.console.CommandException;
import com.rivanne.console.ExitCode;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.orchestration.ProblemPoller;
import com.rivanne.recovery.MajorityRecovery;
import com.rivanne.recovery.RecoveryPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code rivanne recover}. */
@Command(
    name = "recover",
    description = {
      "Restart the shards, or the ledger, in which a majority has lost its data.",
      "Without --accept-data-loss, only shows what it would do and what that risks."
    })
public final class RecoverCommand extends ClusterCommand {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

  @Option(
      names = "--accept-data-loss",
      description = "Carry out the recovery. It cannot be undone.")
  boolean confirmed;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      converter = SecondsConverter.class,
      description = "How long to wait for each step (default: 120).")
  Duration timeout = Duration.ofMinutes(2);

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (OperatorConnection connection = OperatorConnection.open(getClusterDirectory())) {
      waitForDiskReads(connection);
      var recovery =
          new MajorityRecovery(connection.getSession(), CompletableFuture::join, timeout);
      recovery.recoverGroups(
          plan -> {
            ReplacementCheck.checkReplacements(connection, plan);
            checkPlan(plan);
            printPlan(plan);
            if (!confirmed) {
              throw new CommandException("no data was changed; add --accept-data-loss to continue");
            }
          });
    }
    getErr()
        .println(
            "Recovered, and closed to clients. Once 'rivanne status' shows every node up, run 'rivanne audit' and 'rivanne reopen'.");
    return ExitCode.SUCCESS;
  }

  /** A node listens before it has read its disk, and reports its replicas only afterwards. */
  private void waitForDiskReads(OperatorConnection connection)
      throws IOException, InterruptedException {
    var collector = new StatusCollector(connection.getSession(), STATUS_TIMEOUT);
    ProblemPoller.waitUntilResolved(
        () ->
            collector.collectStatus().join().findNodesReadingDisk().stream()
                .map(node -> node.name() + " is reading its disk")
                .toList(),
        timeout,
        "no data was changed",
        getErr());
  }

  private static void checkPlan(RecoveryPlan plan) {
    if (!plan.refusals().isEmpty()) {
      throw new CommandException(
          "recovery could revise a settled epoch; see docs/operators/recovery.md:\n  "
              + String.join("\n  ", plan.refusals()));
    }
    if (plan.isEmpty()) {
      throw new CommandException(
          "no group has a majority that runs without its data; start or replace dead nodes first");
    }
  }

  private void printPlan(RecoveryPlan plan) {
    for (RecoveryPlan.Survivor survivor : plan.survivors()) {
      getOut()
          .printf(
              "Continue %s from %s, whose log reaches epoch %d%n",
              survivor.getGroupName(),
              survivor.node().name(),
              survivor.decodePosition().sealedEpoch());
      if (survivor.groupId() != ClusterConfig.LEDGER_GROUP_ID
          && survivor.decodePosition().sealedEpoch() < plan.settledEpoch()) {
        getOut()
            .printf(
                "  It has every fill through settled epoch %d, but not the orders and cancels of the epochs in between.%n",
                plan.settledEpoch());
      }
    }
    if (plan.continuesRebuild()) {
      getOut()
          .printf("Continue the recovery of the ledger, through epoch %d%n", plan.settledEpoch());
    } else if (plan.survivors().getFirst().groupId() == ClusterConfig.LEDGER_GROUP_ID) {
      getOut().println("Epochs that only the lost replicas had settle again with the same nets.");
    } else {
      getOut()
          .printf(
              """
   No settled epoch changes. Requests that only the lost replicas had are lost, even
   acknowledged ones: their fills never settle, and a lost cancel leaves its order live.
   So are a survivor's last unsettled requests, unless it knew them to be committed.
   Firms must reconcile their orders, and their fills after settled epoch %d.
   """,
              plan.settledEpoch());
    }
    getOut()
        .println(
            "Revocations, blocks and halts may be lost, so clients wait for 'rivanne reopen'.");
    getOut().println("The lost disks and their backups must never be used again.");
    getOut().flush();
  }
}
