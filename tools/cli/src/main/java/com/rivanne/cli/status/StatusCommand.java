package com.rivanne.cli.status;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.FormatOption;
import com.rivanne.cli.common.SecondsConverter;
import com.rivanne.console.ExitCode;
import com.rivanne.console.output.JsonOutput;
import com.rivanne.console.output.RowWriter;
import com.rivanne.operator.status.ClusterStatus;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.orchestration.OperatorConnection;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rivanne status}. */
@Command(name = "status", description = "Show nodes, leaders, epochs and any problems.")
public final class StatusCommand extends ClusterCommand {
  @Mixin FormatOption format = new FormatOption();

  @Option(names = "--shards", description = "List shards instead of nodes. JSON always has both.")
  boolean listsShards;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      converter = SecondsConverter.class,
      description = "A node that takes longer to answer is down (default: 3).")
  Duration timeout = Duration.ofSeconds(3);

  @Override
  public Integer call() throws IOException {
    StatusDocument document;
    try (OperatorConnection connection = OperatorConnection.open(getClusterDirectory())) {
      ClusterStatus status =
          new StatusCollector(connection.getSession(), timeout).collectStatus().join();
      document =
          StatusDocument.fromStatus(status, connection.getDeployment(), getClusterDirectory());
    }
    switch (format.getFormat()) {
      case JSON -> JsonOutput.printDocument(getOut(), document);
      case CSV, SPREADSHEET -> printRows(document);
      case TABLE -> {
        printRows(document);
        printSummary(document);
      }
    }
    return ExitCode.SUCCESS;
  }

  private void printRows(StatusDocument document) {
    if (listsShards) {
      try (RowWriter rows =
          openRows("shard", "leader", "replicas", "open_epoch", "term", "cluster_version")) {
        for (StatusDocument.Shard shard : document.shards()) {
          rows.writeRow(
              shard.shard(),
              shard.leader(),
              shard.replicas(),
              shard.openEpoch(),
              shard.term(),
              shard.clusterVersion());
        }
      }
    } else {
      try (RowWriter rows =
          openRows(
              "name",
              "role",
              "state",
              "pid",
              "led_groups",
              "data_directory",
              "max_cluster_version",
              "zone",
              "rack",
              "slow")) {
        for (StatusDocument.Node node : document.nodes()) {
          long ledCount = document.countLedGroups(node);
          rows.writeRow(
              node.name(),
              node.role(),
              node.state(),
              node.pid(),
              ledCount,
              node.dataDirectory(),
              node.maxClusterVersion(),
              node.zone(),
              node.rack(),
              node.slow());
        }
      }
    }
  }

  private RowWriter openRows(String... columnNames) {
    return format.getFormat().openRowWriter(getOut(), columnNames);
  }

  private void printSummary(StatusDocument document) {
    getOut()
        .printf(
            "%nShards with a leader: %d of %d%nSettled epoch: %d (%s)%n",
            document.shards().stream().filter(shard -> shard.leader() != null).count(),
            document.shards().size(),
            document.settledEpoch(),
            document.lagEpochs() == null ? "stalled" : document.lagEpochs() + " behind matching");
    if (document.clusterVersion() > 0) {
      getOut().println("Cluster version: " + document.clusterVersion());
    }
    getOut().println("Survives the loss of any one zone: " + describeZoneRule(document));
    document.zoneViolations().forEach(violation -> getOut().println("  " + violation));
    document.nodes().stream()
        .filter(StatusDocument.Node::slow)
        .forEach(
            node ->
                getOut()
                    .println(
                        "Slow: "
                            + node.name()
                            + " leads only if no other node can; check its disk, CPU and network"));
    document.problems().forEach(problem -> getOut().println("Problem: " + problem));
  }

  private static String describeZoneRule(StatusDocument document) {
    if (document.toleratesZoneLoss() == null) {
      return "unknown, because no node has a zone";
    }
    return document.toleratesZoneLoss() ? "yes" : "no";
  }
}
