package com.rivanne.load;

import com.rivanne.load.warmup.PrivateVenue;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.testkit.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * A venue behind one simulated gateway, with hooks for faults. Reports are held back until their
 * epoch ends, so results always overtake them.
 */
final class FakeVenue extends PrivateVenue {
  private static final int SHARD_COUNT = 4;

  /** Edits the two sides of each fill before they are netted and reported. */
  Consumer<List<ExecutionReport>> fillFault = _ -> {};

  /** Edits the nets of each epoch. */
  Consumer<Map<Account, Long>> netsFault = _ -> {};

  Predicate<OrderRequest> dropsResult = _ -> false;
  IntPredicate busyShards = _ -> false;
  boolean detectsDuplicates = true;

  FakeVenue(SimulatedHost host) {
    super(SHARD_COUNT, SHARD_COUNT, 200);
    host.listenForClients(
        0, startServing(host.getEventLoop(0), Duration.ofMillis(100), Duration.ofDays(1)));
  }

  @Override
  protected boolean isBusy(int shard) {
    return busyShards.test(shard);
  }

  @Override
  protected boolean shouldAnswer(OrderRequest request) {
    if (!detectsDuplicates) {
      clearResults();
    }
    return !dropsResult.test(request);
  }

  @Override
  protected void editFill(List<ExecutionReport> sides) {
    fillFault.accept(sides);
  }

  @Override
  protected void editNets(Map<Account, Long> epochNets) {
    netsFault.accept(epochNets);
  }
}
