package com.rivanne.cli.demo;

import com.rivanne.audit.AuditReport;
import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.history.AuditRunner;
import com.rivanne.cli.local.PlanOptions;
import com.rivanne.cli.status.DashboardCommand;
import com.rivanne.configuration.Deployment;
import com.rivanne.console.ExitCode;
import com.rivanne.deployment.planning.Machine;
import com.rivanne.load.LoadReport;
import com.rivanne.load.workload.Workload;
import com.rivanne.orchestration.temporary.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;

/** {@code rivanne demo}. */
@Command(
    name = "demo",
    description = {
      "Run a burst of orders on a temporary cluster, kill a leader in it, and audit the result.",
      "Leaves nothing behind, and does not touch the --cluster directory."
    })
public final class DemoCommand extends ClusterCommand {
  private static final Duration AUDIT_TIMEOUT = Duration.ofSeconds(30);

  @Override
  public Integer call() throws IOException, InterruptedException {
    Machine machine = Machine.detectResources();
    Deployment deployment = new PlanOptions().createPlan().createDeployment(machine);
    Workload workload = DemoWorkload.createWorkload(machine);
    DemoDisplay display = new DemoDisplay(getOut(), getErr(), workload.rate());
    Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));
    DemoResult result;
    display.printStart(deployment.config());
    try (var cluster =
        new TemporaryCluster(parentDirectory, deployment, TemporaryCluster.Links.DIRECT)) {
      cluster.startUntilReady();
      display.printDashboard(
          DashboardCommand.listSignInUrls(cluster.getDirectory(), deployment).getFirst());
      display.printBurstStart(machine);
      FailoverBurst burst = new FailoverBurst(cluster, display);
      LoadReport load = burst.runWorkload(workload);
      display.printAuditStart();
      cluster.startUntilReady();
      result = new DemoResult(load, burst.getKilledLeader(), auditCluster(cluster));
    }
    display.printSummary(result);
    return result.listProblems().isEmpty() ? ExitCode.SUCCESS : ExitCode.FAILURE;
  }

  private static AuditReport auditCluster(TemporaryCluster cluster) {
    return AuditRunner.runAudit(cluster.getOperatorSession(), AUDIT_TIMEOUT);
  }
}
