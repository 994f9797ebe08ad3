package com.rivanne.matching;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.history.ShardHistory;
import com.rivanne.matching.book.FirmOrderIndex;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.Side;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Cancels any number of orders as one atomic change, in steps of bounded work. Between two steps
 * the shard's entry is suspended, and the loop serves its other shards. Owned by the shard's event
 * loop.
 *
 * <p>Handles differ between replicas, so orders are cancelled in order of their IDs. A heap sorts
 * them incrementally.
 */
final class BulkCanceller {
  /** The caller must suspend its entry, and repeat the call when the entry is offered again. */
  static final int SUSPENDED = -1;

  // A unit of work is the sequential read of one order record.
  private static final int WORK_PER_STEP = 32_768;
  private static final int WORK_PER_RANDOM_ACCESS = 4;
  private static final int WORK_PER_CANCELLATION = 64;

  private final Markets markets;
  private final OrderStore orders;
  private final ShardHistory history;
  private final OrderCanceller canceller;
  private @Nullable Job suspendedJob;
  // Carried over between jobs, so that many small ones also yield.
  private int remainingWork = WORK_PER_STEP;

  BulkCanceller(Markets markets, ShardHistory history, OrderCanceller canceller) {
    this.markets = markets;
    this.orders = markets.getOrders();
    this.history = history;
    this.canceller = canceller;
  }

  /** Cancels each order whose handle {@code filter} accepts. Returns their number or SUSPENDED. */
  int cancelOrders(IntPredicate filter, CancelCause cause) {
    return runJob(suspendedJob == null ? new ScanJob(filter) : suspendedJob, cause);
  }

  /** As {@link #cancelOrders}, in amortized time proportional to the orders that it cancels. */
  int executeMassCancel(OrderRequest request) {
    return runJob(
        suspendedJob == null ? new MassCancelJob(request) : suspendedJob, CancelCause.MASS_CANCEL);
  }

  private int runJob(Job job, CancelCause cause) {
    suspendedJob = job;
    if (history.suspendIfBacklogged()) {
      return SUSPENDED;
    }
    while (remainingWork > 0) {
      if (!job.collectTarget() && !job.cancelTarget(cause)) {
        suspendedJob = null;
        return job.cancelledCount;
      }
    }
    remainingWork = WORK_PER_STEP;
    history.yieldApply();
    return SUSPENDED;
  }

  private abstract class Job {
    private final OrderIdHeap targets = new OrderIdHeap();
    private int cancelledCount;

    /** Does a bounded part of the search for targets, or returns false once that is complete. */
    abstract boolean collectTarget();

    final void addTarget(int order) {
      remainingWork -= WORK_PER_RANDOM_ACCESS;
      targets.addOrder(orders.getOrderId(order), order);
    }

    /** Returns false if no target is left. */
    final boolean cancelTarget(CancelCause cause) {
      if (targets.isEmpty()) {
        return false;
      }
      int order = targets.takeFirstOrder();
      remainingWork -= WORK_PER_CANCELLATION;
      // An order can be a target twice.
      if (orders.isLive(order)) {
        canceller.cancelUnsolicited(order, cause);
        cancelledCount++;
      }
      return true;
    }
  }

  private final class ScanJob extends Job {
    private final IntPredicate filter;
    private int scannedCount;

    ScanJob(IntPredicate filter) {
      this.filter = filter;
    }

    @Override
    boolean collectTarget() {
      if (scannedCount == orders.getHandleLimit()) {
        return false;
      }
      remainingWork--;
      int order = scannedCount++;
      // The filter comes first, because one by session need not read the record.
      if (filter.test(order) && orders.isLive(order)) {
        addTarget(order);
      }
      return true;
    }
  }

  private final class MassCancelJob extends Job {
    private final FirmOrderIndex index = orders.getFirmIndex();
    private final int firm;
    private final int[] instrumentIds;
    private final List<Side> sides;
    // Counts the pairs of an instrument and a side.
    private int selectedCount;

    MassCancelJob(OrderRequest request) {
      Side side = request.getCancelSide();
      firm = request.getFirm();
      sides = side == null ? List.of(Side.BUY, Side.SELL) : List.of(side);
      instrumentIds =
          ReferenceData.getWildcardShard(request) < 0
              ? new int[] {request.getInstrumentId()}
              : markets.getConfig().instruments().stream().mapToInt(InstrumentConfig::id).toArray();
    }

    @Override
    boolean collectTarget() {
      if (!index.isComplete()) {
        remainingWork -= WORK_PER_RANDOM_ACCESS * index.indexNextOrders();
      } else if (index.hasSelectedEntry()) {
        int order = index.takeNextOrder();
        if (order != OrderStore.NONE) {
          addTarget(order);
        }
      } else if (selectedCount < instrumentIds.length * sides.size()) {
        index.selectOrders(
            firm,
            instrumentIds[selectedCount / sides.size()],
            sides.get(selectedCount % sides.size()));
        selectedCount++;
      } else {
        return false;
      }
      remainingWork -= WORK_PER_RANDOM_ACCESS;
      return true;
    }
  }
}
