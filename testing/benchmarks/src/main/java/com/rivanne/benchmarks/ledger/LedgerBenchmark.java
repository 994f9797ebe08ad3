package com.rivanne.benchmarks.ledger;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileResolver;
import com.rivanne.configuration.security.CertificateFiles;
import com.rivanne.console.FatalErrors;
import com.rivanne.server.mock.FillSkew;
import com.rivanne.server.mock.LedgerProgress;
import com.rivanne.server.mock.LedgerProgress.Sample;
import com.rivanne.server.mock.MockShards;
import com.rivanne.transport.netty.HostSettings;
import com.rivanne.transport.netty.NettyHost;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Measures real ledger nodes against mocks of this machine's matching nodes. Takes a cluster
 * directory, the fills per second of all shards, and a duration in seconds. See
 * docs/performance.md.
 */
public final class LedgerBenchmark {
  private static final int EPOCHS_PER_SECOND = 10;

  private LedgerBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    ClusterDirectory directory = new ClusterDirectory(Path.of(arguments[0]));
    int fillsPerEpoch = Integer.parseInt(arguments[1]) / EPOCHS_PER_SECOND;
    ClusterFileResolver resolver = new ClusterFileResolver(directory);
    LedgerProgress progress = new LedgerProgress(0);
    var shards = new MockShards(resolver.getConfig(), fillsPerEpoch, FillSkew.UNIFORM, progress);
    for (NodeConfig node : resolver.getDeployment().selectLocalNodes(List.of())) {
      if (node.role() == Role.MATCHING) {
        shards.startNode(createHost(directory, resolver, node), node);
      }
    }
    printProgress(progress, fillsPerEpoch, Integer.parseInt(arguments[2]));
    System.exit(0);
  }

  private static NettyHost createHost(
      ClusterDirectory directory, ClusterFileResolver resolver, NodeConfig node)
      throws IOException {
    HostSettings settings =
        new HostSettings(
            node.id(),
            node.eventLoopCount(),
            resolver.getDeployment().getAddresses(node).nodePort().listen().toBindAddress(),
            null,
            new CertificateFiles(directory).readCredential(node.name()),
            resolver);
    return new NettyHost(settings, FatalErrors::haltProcess);
  }

  /** Prints each second, and then a summary without the first third, which is the warm-up. */
  private static void printProgress(LedgerProgress progress, int fillsPerEpoch, int secondCount)
      throws InterruptedException {
    while (progress.takeSample().sealedEpoch() == 0) {
      Thread.sleep(Duration.ofMillis(10));
    }
    int warmUpSeconds = secondCount / 3;
    Sample first = progress.takeSample();
    Sample last = first;
    for (int second = 1; second <= secondCount; second++) {
      Thread.sleep(Duration.ofSeconds(1));
      Sample sample = progress.takeSample();
      System.err.println(second + " s: " + formatInterval(last, sample, fillsPerEpoch, 1));
      last = sample;
      first = second == warmUpSeconds ? sample : first;
    }
    System.out.println(formatInterval(first, last, fillsPerEpoch, secondCount - warmUpSeconds));
  }

  private static String formatInterval(Sample start, Sample end, int fillsPerEpoch, int seconds) {
    return "%.1fM fills/s settled, lag %d epochs, %d leader changes, %.0f MB/s of deltas sent"
        .formatted(
            (end.settledEpoch() - start.settledEpoch()) / 1e6 * fillsPerEpoch / seconds,
            end.sealedEpoch() - end.settledEpoch(),
            end.leaderChangeCount() - start.leaderChangeCount(),
            (end.sentBytes() - start.sentBytes()) / 1e6 / seconds);
  }
}
