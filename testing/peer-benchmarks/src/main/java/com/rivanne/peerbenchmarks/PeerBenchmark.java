package com.rivanne.peerbenchmarks;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The benchmark's entry point and client process. See docs/performance.md. */
@Command(
    name = "measure-peer",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Measure one burst on a new local cluster of a replication library.")
public final class PeerBenchmark implements Callable<Integer> {
  private static final List<String> POSITIVE_OPTION_NAMES =
      List.of("--groups", "--rate", "--duration", "--order-bytes", "--batch-size", "--threads");

  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin ClusterOptions cluster = new ClusterOptions();
  @Mixin LoadOptions load = new LoadOptions();

  @Option(names = "--directory", description = "Parent of the temporary data directory.")
  Path parentDirectory = Path.of("target");

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new PeerBenchmark()).setOverwrittenOptionsAllowed(true);
  }

  @Override
  public Integer call()
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    validateOptions();
    try (ServerProcesses servers = new ServerProcesses(parentDirectory)) {
      PortRange ports = PortRange.findFreeRange(cluster.groupCount);
      servers.startServers(ports, spec.commandLine().getParseResult().originalArgs());
      servers.waitUntilStarted();
      Peer peer = cluster.createPeer(servers.getDirectory(), ports);
      try {
        return measureBurst(createSenders(peer), servers).drained() ? 0 : 1;
      } finally {
        peer.closeConnections();
      }
    }
  }

  private void validateOptions() {
    for (String name : POSITIVE_OPTION_NAMES) {
      int value = spec.findOption(name).getValue();
      if (value < 1) {
        throw new ParameterException(spec.commandLine(), name + " must be positive, not " + value);
      }
    }
  }

  private List<OpenLoopSender> createSenders(Peer peer)
      throws InterruptedException, TimeoutException {
    int threadCount = Math.min(load.threadCount, cluster.groupCount);
    List<List<GroupConnection>> connectionsByThread = new ArrayList<>();
    for (int index = 0; index < threadCount; index++) {
      int firstGroup = index * cluster.groupCount / threadCount;
      int endGroup = (index + 1) * cluster.groupCount / threadCount;
      connectionsByThread.add(
          peer.connectToGroups(IntStream.range(firstGroup, endGroup).boxed().toList()));
    }
    double groupRate = (double) load.rate / cluster.groupCount;
    long originNs = System.nanoTime();
    return connectionsByThread.stream()
        .map(
            connections ->
                new OpenLoopSender(connections, load, groupRate * connections.size(), originNs))
        .toList();
  }

  private BurstResult measureBurst(List<OpenLoopSender> senders, ServerProcesses servers)
      throws InterruptedException, ExecutionException {
    try (ExecutorService executor = Executors.newFixedThreadPool(senders.size())) {
      List<Future<BurstResult>> futures = senders.stream().map(executor::submit).toList();
      Thread.sleep(Duration.ofSeconds(load.warmupS));
      Duration initialCpuTime = servers.readCpuTime();
      Thread.sleep(Duration.ofSeconds(load.durationS));
      double cpuTimeS = servers.readCpuTime().minus(initialCpuTime).toMillis() / 1e3;

      BurstResult result = futures.getFirst().get();
      for (Future<BurstResult> future : futures.subList(1, futures.size())) {
        result = result.addResult(future.get());
      }
      spec.commandLine()
          .getOut()
          .printf(
              Locale.ROOT,
              "%s cores=%.1f%n",
              result.formatFields(load.durationS),
              cpuTimeS / load.durationS);
      return result;
    }
  }
}
