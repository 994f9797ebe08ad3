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
 * <p>Handles differ between replicas, so orders are cancelled in order of their IDs.
 */
final class BulkCanceller {
  /** The caller must suspend its entry, and repeat the call when the entry is offered again. */
  static final int SUSPENDED = -1;

  // A unit of work is the sequential read of one order record. A step takes about half a
  // millisecond.
  private static final int WORK_PER_STEP = 65_536;
  private static final int WORK_PER_RANDOM_ACCESS = 8;
  private static final int WORK_PER_CANCELLATION = 32;
  private static final int ORDERS_PER_SCAN = 256;
  // The cache misses of this many cancellations overlap.
  private static final int ORDERS_PER_GROUP = 32;

  private final Markets markets;
  private final OrderStore orders;
  private final ShardHistory history;
  private final OrderCanceller canceller;
  private final int[] group = new int[ORDERS_PER_GROUP];
  private @Nullable Job suspendedJob;
  // Carried over between jobs, so that many small ones also yield.
  private int remainingWork = WORK_PER_STEP;
  // Whether the latest mass cancel scanned the store, and found too few orders to pay for that.
  private boolean scanUnpaid;

  BulkCanceller(Markets markets, ShardHistory history, OrderCanceller canceller) {
    this.markets = markets;
    this.orders = markets.getOrders();
    this.history = history;
    this.canceller = canceller;
  }

  /** Cancels each order whose handle {@code filter} accepts. Returns their number or SUSPENDED. */
  int cancelOrders(IntPredicate filter, CancelCause cause) {
    return runJob(suspendedJob == null ? new Job(filter) : suspendedJob, cause);
  }

  /** As {@link #cancelOrders}, in amortized time proportional to the orders that it cancels. */
  int executeMassCancel(OrderRequest request) {
    return runJob(
        suspendedJob == null ? new MassCancelJob(request) : suspendedJob, CancelCause.MASS_CANCEL);
  }

  private int runJob(Job job, CancelCause cause) {
    suspendedJob = job;
    orders.setHandlesPinned(true);
    if (history.suspendIfBacklogged()) {
      return SUSPENDED;
    }
    while (remainingWork > 0) {
      if (!job.collectTargets() && !job.sortTargets() && !job.cancelTargets(cause)) {
        suspendedJob = null;
        orders.setHandlesPinned(false);
        return job.cancelledCount;
      }
    }
    remainingWork = WORK_PER_STEP;
    history.yieldApply();
    return SUSPENDED;
  }

  private IntPredicate createFilter(OrderRequest massCancel) {
    int firm = massCancel.getFirm();
    int instrumentId = massCancel.getInstrumentId();
    boolean anyInstrument = ReferenceData.getWildcardShard(massCancel) >= 0;
    Side side = massCancel.getCancelSide();
    return order ->
        orders.getFirm(order) == firm
            && (anyInstrument || orders.getInstrumentId(order) == instrumentId)
            && (side == null || orders.getSide(order) == side);
  }

  /** Each phase's method does a bounded part of it, or returns false once it is complete. */
  private class Job {
    final OrderIdSorter targets = new OrderIdSorter();
    private final IntPredicate filter;
    private int scannedCount;
    private int visitedCount;
    private int cancelledCount;

    Job(IntPredicate filter) {
      this.filter = filter;
    }

    boolean collectTargets() {
      int orderCount = Math.min(ORDERS_PER_SCAN, orders.getHandleLimit() - scannedCount);
      for (int order = scannedCount; order < scannedCount + orderCount; order++) {
        // The filter comes first, because one by session need not read the record.
        if (filter.test(order) && orders.isLive(order)) {
          addTarget(order);
        }
      }
      scannedCount += orderCount;
      remainingWork -= orderCount;
      return orderCount > 0;
    }

    final void addTarget(int order) {
      remainingWork--;
      targets.addOrder(orders.getOrderId(order), order);
    }

    final boolean sortTargets() {
      if (targets.isSorted()) {
        return false;
      }
      remainingWork -= targets.sortNextOrders() / 2;
      return true;
    }

    final boolean cancelTargets(CancelCause cause) {
      int orderCount = Math.min(ORDERS_PER_GROUP, targets.getSize() - visitedCount);
      for (int index = 0; index < orderCount; index++) {
        group[index] = targets.getHandle(visitedCount++);
      }
      orders.preloadCancellations(group, orderCount);
      for (int index = 0; index < orderCount; index++) {
        // An order can be a target twice.
        if (orders.isLive(group[index])) {
          canceller.cancelUnsolicited(group[index], cause);
          cancelledCount++;
        }
      }
      remainingWork -= WORK_PER_CANCELLATION * orderCount;
      return orderCount > 0;
    }
  }

  /**
   * Uses the index by firm while that is cheaper than a scan. Building the index costs several
   * scans, so it waits for a second mass cancel of few orders.
   */
  private final class MassCancelJob extends Job {
    private final int firm;
    private final int[] instrumentIds;
    private final List<Side> sides;
    // Null while the job scans.
    private @Nullable FirmOrderIndex index;
    // Counts the pairs of an instrument and a side.
    private int selectedCount;
    private int takenCount;

    MassCancelJob(OrderRequest request) {
      super(createFilter(request));
      Side side = request.getCancelSide();
      firm = request.getFirm();
      sides = side == null ? List.of(Side.BUY, Side.SELL) : List.of(side);
      instrumentIds =
          ReferenceData.getWildcardShard(request) < 0
              ? new int[] {request.getInstrumentId()}
              : markets.getConfig().instruments().stream().mapToInt(InstrumentConfig::id).toArray();
      index = scanUnpaid || orders.hasFirmIndex() ? orders.getFirmIndex() : null;
      scanUnpaid = false;
    }

    @Override
    boolean collectTargets() {
      if (index != null) {
        return collectFromIndex(index);
      }
      scanUnpaid = !paysForScan(targets.getSize());
      return super.collectTargets();
    }

    private boolean collectFromIndex(FirmOrderIndex source) {
      if (!source.isComplete()) {
        remainingWork -= WORK_PER_RANDOM_ACCESS * source.indexNextOrders();
      } else if (source.hasSelectedEntry()) {
        takeEntry(source);
      } else if (selectedCount < instrumentIds.length * sides.size()) {
        source.selectOrders(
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

    private void takeEntry(FirmOrderIndex source) {
      int order = source.takeNextOrder();
      if (order != OrderStore.NONE) {
        addTarget(order);
      }
      takenCount++;
      if (source.hasSelectedEntry() && paysForScan(takenCount)) {
        // The rest of the selected chain is lost, and may hold the orders of other firms.
        orders.dropFirmIndex();
        index = null;
      }
    }

    private boolean paysForScan(int orderCount) {
      return orderCount > ORDERS_PER_GROUP + orders.getHandleLimit() / WORK_PER_CANCELLATION;
    }
  }
}
