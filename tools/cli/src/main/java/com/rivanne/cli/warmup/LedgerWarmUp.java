package com.rivanne.cli.warmup;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.gateway.ledger.LedgerPoller;
import com.rivanne.node.NodeSettings;
import com.rivanne.protocol.FirmSet;
import com.rivanne.server.mock.FillSkew;
import com.rivanne.server.mock.LedgerProgress;
import com.rivanne.server.mock.MockShards;
import com.rivanne.settlement.LedgerConfig;
import com.rivanne.settlement.ShardEpochs;
import com.rivanne.transport.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Settles the epochs of {@link MockShards} in a private ledger of three nodes, and reads their nets
 * as gateways do. It runs no code of the order path, which a ledger node would compile in vain. See
 * journal/decisions/settlement/cost-of-a-fill.md.
 */
final class LedgerWarmUp {
  // The first round has the large frames and buffers of a burst. The second has many small epochs
  // and chunks, so that the code that runs once for each is compiled too.
  static final List<Round> ROUNDS =
      List.of(
          new Round(Duration.ofSeconds(3), 100_000, 0, LedgerConfig.DEFAULT.chunkBytes()),
          new Round(Duration.ofSeconds(8), 6_000, 12, 2 << 10));

  private static final int LEDGER_NODE_COUNT = 3;
  private static final int SHARD_COUNT = 16;
  private static final int INSTRUMENT_COUNT = 600;
  private static final int READER_COUNT = 4;
  private static final int PAGE_BYTES = 1 << 20;
  private static final int CACHE_BYTES = 4 << 20;

  /**
   * The load of one private ledger.
   *
   * @param minLagEpochs how many epochs beyond the settled one the shards seal at each cut
   */
  record Round(Duration duration, int fillsPerEpoch, int minLagEpochs, int chunkBytes) {}

  private LedgerWarmUp() {}

  static void runRounds(Path directory) throws IOException, InterruptedException {
    for (Round round : ROUNDS) {
      runRound(Files.createTempDirectory(directory, "round-"), round, Long.MAX_VALUE);
    }
  }

  /** Returns whether a reader has passed {@code lastEpoch}, which ends the round early. */
  static boolean runRound(Path directory, Round round, long lastEpoch)
      throws IOException, InterruptedException {
    ClusterConfig config =
        PrivateHosts.createConfig(
            Collections.nCopies(LEDGER_NODE_COUNT, Role.LEDGER),
            _ -> 1,
            SHARD_COUNT,
            INSTRUMENT_COUNT);
    var shards =
        new MockShards(
            config,
            round.fillsPerEpoch(),
            FillSkew.MODERATE,
            new LedgerProgress(round.minLagEpochs()));
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    try (var hosts = new PrivateHosts(directory, config, false, end::completeExceptionally)) {
      hosts.startHosts();
      for (NodeConfig node : config.nodes()) {
        if (node.role() == Role.MATCHING) {
          shards.startNode(hosts.getHost(node), node);
        } else {
          hosts.startReplicas(node, List.of(), createSettings(round));
        }
      }
      EventLoop loop = hosts.startOperatorLoop();
      for (int index = 0; index < READER_COUNT; index++) {
        loop.execute(() -> new Reader(loop, config, lastEpoch, end).startReading());
      }
      return end.get(round.duration().toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException _) {
      return false;
    } catch (ExecutionException exception) {
      throw new IllegalStateException("a private ledger node failed", exception.getCause());
    }
  }

  private static NodeSettings createSettings(Round round) {
    NodeSettings base = NodeSettings.WARM_UP;
    var ledger =
        new LedgerConfig(
            round.chunkBytes(),
            round.chunkBytes() / 2,
            base.ledger().maxFileBytes(),
            CACHE_BYTES,
            base.ledger().fetchWindowFills(),
            base.ledger().rollupScanBytes());
    return new NodeSettings(base.replication(), base.matching(), ledger, base.gateway());
  }

  /** Follows the nets of random firms. Owned by the operator's event loop. */
  private record Reader(
      EventLoop loop, ClusterConfig config, long lastEpoch, CompletableFuture<Boolean> end) {
    void startReading() {
      int[] firms =
          new SplittableRandom()
              .ints(config.firmCount() / READER_COUNT, 1, config.firmCount() + 1)
              .toArray();
      var poller = new LedgerPoller(loop, config);
      loop.scheduleRepeating(ShardEpochs.EPOCH_DURATION_NS, poller::onTick);
      poller.requestSettledEpoch(
          _ -> requestPage(poller, FirmSet.of(firms), NetsPosition.atStartOf(1)));
    }

    private void requestPage(LedgerPoller poller, FirmSet firms, NetsPosition from) {
      if (from.epoch() > lastEpoch) {
        end.complete(true);
      }
      poller.requestPage(
          from, firms, PAGE_BYTES, _ -> {}, page -> requestPage(poller, firms, page.next()));
    }
  }
}
