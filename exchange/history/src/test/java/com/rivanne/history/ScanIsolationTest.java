package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.history.FillSelection;
import com.rivanne.cluster.history.FillsRequest;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.replicationtestkit.FollowerReplica;
import com.rivanne.testkit.disk.MemoryDisk;
import com.rivanne.transport.WorkerKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

/** The scans of readers share no thread with the writes and merges that matching waits for. */
class ScanIsolationTest {
  private static final int ORDER_COUNT = 500;

  private final Queue<Runnable> scanTasks = new ArrayDeque<>();
  private final Queue<Runnable> otherTasks = new ArrayDeque<>();
  private final ShardHistory history =
      ShardHistory.restore(
          new PooledReplica(),
          otherTasks::add,
          new RetryCache(HistoryConfig.SMALL.retryCacheCapacity()),
          new MemoryDisk(1).getRoot(),
          HistoryConfig.SMALL,
          null);

  @Test
  void shouldKeepRecordingWhileEveryScanWaitsForACpu() {
    acceptOrders(1);
    List<String> answers = new ArrayList<>();
    var selection = new FillSelection(FillSelection.ANY, FillSelection.ANY, false);
    var request = new FillsRequest(0, 0, history.getLastSequence(), selection, 4096);

    history.getReader().readReports(0, new CollectingSink(0, 1), _ -> answers.add("reports"));
    history.getReader().readFills(request, _ -> answers.add("fills"));
    acceptOrders(1 + ORDER_COUNT);

    assertThat(history.suspendIfBacklogged()).isFalse();
    assertThat(answers).isEmpty();
    runTasks(scanTasks);
    runTasks(otherTasks);
    assertThat(answers).containsExactlyInAnyOrder("reports", "fills");
  }

  private void acceptOrders(long firstId) {
    for (long id = firstId; id < firstId + ORDER_COUNT; id++) {
      OrderRequest order = new OrderRequest().setFirm(1).setPrice(100).setQuantity(10);
      order.getClientOrderId().setNumber(id);
      history.getRecorder().beginOrder(order);
      history.getRecorder().finishOrder(true);
      runTasks(otherTasks);
    }
  }

  private static void runTasks(Queue<Runnable> tasks) {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private final class PooledReplica extends FollowerReplica {
    PooledReplica() {
      super(0);
    }

    @Override
    public Executor getWriter() {
      return otherTasks::add;
    }

    @Override
    public Executor createWorker(String name, WorkerKind kind) {
      return (kind == WorkerKind.SCAN ? scanTasks : otherTasks)::add;
    }
  }
}
