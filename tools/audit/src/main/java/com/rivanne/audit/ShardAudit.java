package com.rivanne.audit;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.history.Bust;
import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.ShardHead;
import com.rivanne.operator.read.FillCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Reads one shard's fills once, checks that they have no gaps, and groups them by epoch. One
 * operation may be in progress at a time.
 */
final class ShardAudit {
  private final int shard;
  private final List<InstrumentConfig> instruments;
  private final FillCursor cursor;
  private final ShardHead start;
  private final ShardHead head;
  private final AuditResults results;
  private final Consumer<Fill> fillListener;
  private final long[] lastSequenceByInstrument;
  private final BustAudit busts = new BustAudit(this::addDifference);
  private long lastFillNumber;
  private long lastEpoch;
  private long lastMissingEpoch = -1;

  ShardAudit(
      int shard,
      List<InstrumentConfig> instruments,
      FillCursor cursor,
      ShardHead start,
      ShardHead head,
      AuditResults results,
      Consumer<Fill> fillListener) {
    this.fillListener = fillListener;
    this.shard = shard;
    this.instruments = instruments;
    this.start = start;
    lastFillNumber = start.fillCount();
    this.cursor = cursor;
    this.head = head;
    this.results = results;
    lastSequenceByInstrument = new long[instruments.size()];
  }

  int getShard() {
    return shard;
  }

  ShardHead getStart() {
    return start;
  }

  ShardHead getHead() {
    return head;
  }

  /** Call first, with a cursor over the busts from the start to the head. */
  CompletableFuture<Void> readBusts(FillCursor bustCursor) {
    return bustCursor.readThroughEpoch(FillCursor.NO_EPOCH, busts::addListedBust);
  }

  /**
   * Reads on through {@code throughEpoch}, and returns the fills of {@code ledgerEpochs}. A fill of
   * any other epoch is a difference.
   */
  CompletableFuture<List<EpochFills>> readSettledFills(long throughEpoch, Set<Long> ledgerEpochs) {
    List<EpochFills> groups = new ArrayList<>();
    return cursor
        .readThroughEpoch(throughEpoch, fill -> collectFill(fill, ledgerEpochs, groups))
        .thenApply(_ -> groups);
  }

  /** Reads the fills that follow the ledger's last epoch with fills, up to the head. */
  CompletableFuture<Void> verifyRemainingFills(long settledEpoch) {
    if (head.openEpoch() <= settledEpoch) {
      addDifference(
          "epoch "
              + head.openEpoch()
              + " is open, but the ledger has settled epoch "
              + settledEpoch);
    }
    return readSettledFills(settledEpoch, Set.of())
        .thenCompose(_ -> cursor.readThroughEpoch(FillCursor.NO_EPOCH, this::verifyUnsettledFill))
        .thenRun(
            () -> {
              busts.reportMissingBusts();
              if (lastFillNumber != head.fillCount()) {
                addDifference(
                    "the history ends at fill "
                        + lastFillNumber
                        + ", but the leader counts "
                        + head.fillCount());
              }
            });
  }

  private void collectFill(Fill fill, Set<Long> ledgerEpochs, List<EpochFills> groups) {
    verifyPosition(fill);
    long epoch = fill.getEpoch();
    if (groups.isEmpty() || groups.getLast().getEpoch() != epoch) {
      if (!ledgerEpochs.contains(epoch)) {
        if (epoch != lastMissingEpoch) {
          addDifference("epoch " + epoch + " has fills, but the ledger settled none in it");
        }
        lastMissingEpoch = epoch;
        return;
      }
      groups.add(new EpochFills(shard, epoch, fill.getFillNumber()));
    }
    groups.getLast().addFill(fill);
    if (fill.getBust() != null) {
      results.countSettledBust();
    } else if (fill.getTransfer() != null) {
      results.countSettledTransfer();
    }
  }

  private void verifyUnsettledFill(Fill fill) {
    verifyPosition(fill);
    results.countUnsettledFills(fill.getBust() == null && fill.getTransfer() == null ? 1 : 0);
  }

  private void verifyPosition(Fill fill) {
    if (fill.getFillNumber() != lastFillNumber + 1 || fill.getEpoch() < lastEpoch) {
      addDifference(
          "fill %d of epoch %d follows fill %d of epoch %d"
              .formatted(fill.getFillNumber(), fill.getEpoch(), lastFillNumber, lastEpoch));
    }
    lastFillNumber = fill.getFillNumber();
    lastEpoch = fill.getEpoch();
    int instrumentId = fill.getInstrumentId();
    if (instrumentId >= instruments.size() || instruments.get(instrumentId).shard() != shard) {
      addDifference(
          "fill "
              + lastFillNumber
              + " is in instrument "
              + instrumentId
              + ", which is not on this shard");
      return;
    }
    if (fill.getTransfer() != null) {
      fillListener.accept(fill);
      return;
    }
    Bust bust = fill.getBust();
    if (bust != null) {
      busts.checkBust(bust);
      fillListener.accept(fill);
      return;
    }
    long lastSequence = lastSequenceByInstrument[instrumentId];
    boolean followsArchivedFills = lastSequence == 0 && start.fillCount() > 0;
    if (fill.getFillSequence() != lastSequence + 1 && !followsArchivedFills) {
      addDifference(
          "sequence %d of %s follows sequence %d"
              .formatted(
                  fill.getFillSequence(), instruments.get(instrumentId).symbol(), lastSequence));
    }
    lastSequenceByInstrument[instrumentId] = fill.getFillSequence();
    if (!busts.checkTrade(fill)) {
      fillListener.accept(fill);
    }
  }

  private void addDifference(String description) {
    results.addDifference("shard " + shard + ": " + description);
  }
}
