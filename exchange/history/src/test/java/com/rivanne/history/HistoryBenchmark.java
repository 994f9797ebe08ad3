package com.rivanne.history;

import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.replication.CapturedSnapshot;
import com.rivanne.replicationtestkit.FollowerReplica;
import com.rivanne.storage.Directory;
import com.rivanne.storage.RetainedFile;
import com.rivanne.storage.local.LocalDirectory;
import com.rivanne.transport.WorkerKind;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures eight histories on one event loop, with real files and worker threads. Each request has
 * one fill, and nothing is prefetched, so every false positive suspends. Then one shard's last
 * requests are all retried, in random order.
 *
 * <p>Arguments: a scratch directory, the requests per shard, the percentage of random IDs, and the
 * capacity of the retry cache.
 */
final class HistoryBenchmark {
  private static final int SHARD_COUNT = 8;
  private static final int FIRM_COUNT = 40_000;
  private static final int INSTRUMENT_COUNT = 38;
  private static final int REQUESTS_PER_ENTRY = 50;
  private static final int SAMPLE_COUNT = 1 << 20;
  private static final int RETRY_COUNT = 300_000;

  private final BlockingQueue<Runnable> loopTasks = new LinkedBlockingQueue<>();
  private final List<ExecutorService> workers = new ArrayList<>();
  private final RandomGenerator random = new SplittableRandom(1);
  private final int[] firmSamples = drawZipfSamples(FIRM_COUNT);
  private final int[] instrumentSamples = drawZipfSamples(INSTRUMENT_COUNT);
  private final long[][] fillSequences = new long[SHARD_COUNT][INSTRUMENT_COUNT + 1];
  private final OrderRequest request = new OrderRequest();
  private final ClientOrderId passiveId = ClientOrderId.of(1);
  private final int randomIdPercent;
  private final RetryCache retryCache;
  private long requestCount;
  private long suspensionCount;

  private HistoryBenchmark(int randomIdPercent, int retryCacheCapacity) {
    this.retryCache = new RetryCache(retryCacheCapacity);
    this.randomIdPercent = randomIdPercent;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory(Path.of(arguments[0]), "history");
    HistoryBenchmark benchmark =
        new HistoryBenchmark(Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
    try {
      benchmark.measureCosts(LocalDirectory.open(directory), Long.parseLong(arguments[1]));
    } finally {
      benchmark.workers.forEach(ExecutorService::close);
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.toList().reversed()) {
          Files.delete(path);
        }
      }
    }
  }

  private void measureCosts(Directory root, long requestsPerShard) throws InterruptedException {
    long startHeapBytes = measureHeapBytes();
    List<ThreadedReplica> replicas =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(shard -> new ThreadedReplica(shard, root))
            .toList();
    long startLoopNs = getThreadCpuNs();
    long startProcessNs = getProcessCpuNs();
    for (long logIndex = 1; logIndex <= requestsPerShard / REQUESTS_PER_ENTRY; logIndex++) {
      for (ThreadedReplica replica : replicas) {
        for (int count = 0; count < REQUESTS_PER_ENTRY; count++) {
          applyRequest(replica);
        }
      }
      while (!loopTasks.isEmpty()) {
        loopTasks.remove().run();
      }
    }
    double loopNs = getThreadCpuNs() - (double) startLoopNs;
    double otherNs = getProcessCpuNs() - loopNs - startProcessNs;
    double diskBytes = replicas.stream().mapToDouble(ThreadedReplica::measureDiskBytes).sum();
    double heapBytes = measureHeapBytes() - (double) startHeapBytes;
    System.out.printf(
        "per request: loop %.0f ns, other threads %.0f ns, disk %.1f B, heap %.2f B, suspensions %.5f%n",
        loopNs / requestCount,
        otherNs / requestCount,
        diskBytes / requestCount,
        heapBytes / requestCount,
        (double) suspensionCount / requestCount);
    measureRetryStorm(replicas.getFirst());
    replicas.forEach(replica -> replica.history.stop());
  }

  private void applyRequest(ThreadedReplica replica) throws InterruptedException {
    int passiveFirm = request.getFirm();
    int sample = (int) (requestCount++ % SAMPLE_COUNT);
    boolean hasRandomId = random.nextInt(100) < randomIdPercent;
    // Odd firms use random IDs. The IDs of even firms rise and take four bytes.
    request.setFirm((firmSamples[sample] & ~1) + (hasRandomId ? 1 : 2));
    request
        .getClientOrderId()
        .setNumber(hasRandomId ? (random.nextLong() >>> 1) | 1 : requestCount);
    request.setInstrumentId(instrumentSamples[sample]);
    request
        .setPrice(1_000_000 + 100L * random.nextInt(8))
        .setQuantity(100 + 100L * random.nextInt(8));
    ShardHistory history = replica.history;
    awaitLookup(history, request);
    long sequence = OrderIds.getReportSequence(history.getRecorder().beginOrder(request));
    long passiveOrderId =
        OrderIds.createOrderId(
            replica.getGroupId(), Math.max(1, sequence - random.nextInt(16_384)));
    long fillSequence = ++fillSequences[replica.getGroupId()][request.getInstrumentId()];
    history
        .getRecorder()
        .appendFill(
            fillSequence,
            request.getPrice() - 100L * random.nextInt(2),
            request.getQuantity(),
            Trades.createParty(passiveOrderId, passiveFirm, passiveId, 100L * random.nextInt(2)));
    history.getRecorder().finishOrder(false);
    passiveId.copyFrom(request.getClientOrderId());
  }

  private void awaitLookup(ShardHistory history, OrderRequest request) throws InterruptedException {
    if (history.getRequests().findResult(request) == Lookup.PENDING) {
      suspensionCount++;
      do {
        loopTasks.take().run();
      } while (history.getRequests().findResult(request) == Lookup.PENDING);
    }
  }

  private void measureRetryStorm(ThreadedReplica replica) throws InterruptedException {
    List<OrderRequest> retries = new ArrayList<>();
    while (retries.size() < RETRY_COUNT) {
      applyRequest(replica);
      retries.add(new OrderRequest().copyFrom(request));
    }
    Collections.shuffle(retries, random);
    long startNs = System.nanoTime();
    for (int index = 0; index < RETRY_COUNT; index += REQUESTS_PER_ENTRY) {
      List<OrderRequest> entry = retries.subList(index, index + REQUESTS_PER_ENTRY);
      TestReplica.prefetchRequests(replica.history, entry.toArray(OrderRequest[]::new));
      for (OrderRequest retry : entry) {
        awaitLookup(replica.history, retry);
        replica.history.getRequests().finishRequest(retry);
      }
    }
    System.out.printf("per retry: %d ns elapsed%n", (System.nanoTime() - startNs) / RETRY_COUNT);
  }

  /** Draws log-uniform ranks from 1, which approximate Zipf 1.0. */
  private int[] drawZipfSamples(int rankCount) {
    return random
        .doubles(SAMPLE_COUNT)
        .mapToInt(value -> (int) Math.pow(rankCount + 1, value))
        .toArray();
  }

  private static long getThreadCpuNs() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long getProcessCpuNs() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private ExecutorService startWorker() {
    workers.add(Executors.newSingleThreadExecutor());
    return workers.getLast();
  }

  private final class ThreadedReplica extends FollowerReplica {
    private final Executor writer = startWorker();
    private final ShardHistory history;

    ThreadedReplica(int shard, Directory root) {
      super(shard);
      history =
          ShardHistory.restore(
              this,
              loopTasks::add,
              retryCache,
              root.openSubdirectory("shard-" + shard),
              HistoryConfig.DEFAULT,
              null);
      history.enableVersion2();
    }

    double measureDiskBytes() {
      CapturedSnapshot snapshot = history.captureSnapshot();
      CapturedSnapshot.Files files =
          CompletableFuture.supplyAsync(() -> snapshot.writeTo(new ByteWriter()), writer).join();
      return (double) files.retained().stream().mapToLong(RetainedFile::length).sum();
    }

    @Override
    public Executor getWriter() {
      return writer;
    }

    @Override
    public Executor createWorker(String name, WorkerKind kind) {
      return startWorker();
    }
  }
}
