package com.rivanne.peerbenchmarks;

import picocli.CommandLine.Option;

/** The options of the open-loop client. */
final class LoadOptions {
  @Option(names = "--rate", description = "Orders per second in the burst.")
  int rate = 10_000;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Length of the burst.")
  int durationS = 90;

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      description = "Time at a tenth of the rate before the burst.")
  int warmupS = 20;

  @Option(names = "--order-bytes", description = "Size of one order in the log.")
  int orderBytes = 20;

  @Option(names = "--batch-size", description = "Most orders in one log entry.")
  int batchSize = 256;

  @Option(
      names = "--send-interval",
      paramLabel = "MICROSECONDS",
      description = "How long a batch that is not full waits after its first order.")
  int sendIntervalUs = 500;

  @Option(names = "--threads", description = "Sender threads, at most one for each group.")
  int threadCount = 1;
}
