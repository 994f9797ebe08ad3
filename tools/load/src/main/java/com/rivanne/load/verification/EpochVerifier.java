package com.rivanne.load.verification;

import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.ReferenceData;
import java.util.function.Consumer;

/**
 * Passes one event loop's fills and nets to the checks, if their epoch lies wholly within the run.
 * Other clients may have traded before the subscriptions began. Owned by that loop.
 */
public final class EpochVerifier {
  private final FillSequenceCheck fillSequences;
  private final NetsCheck nets = new NetsCheck();
  private final Consumer<ExecutionReport> auctionFillListener;
  private long firstEpoch = Long.MAX_VALUE;
  private long lastEpoch = Long.MAX_VALUE;

  public EpochVerifier(ReferenceData referenceData, Consumer<ExecutionReport> auctionFillListener) {
    this.auctionFillListener = auctionFillListener;
    fillSequences = new FillSequenceCheck(referenceData);
  }

  public void setFirstEpoch(long epoch) {
    firstEpoch = epoch;
  }

  public void setLastEpoch(long epoch) {
    lastEpoch = epoch;
  }

  public void addFill(ExecutionReport fill) {
    if (coversEpoch(fill.getEpoch())) {
      fillSequences.addFill(fill);
      nets.addFill(fill);
      if (fill.isAuctionFill()) {
        auctionFillListener.accept(fill);
      }
    }
  }

  public void addBust(ExecutionReport bust) {
    if (coversEpoch(bust.getEpoch())) {
      nets.addBust(bust);
    }
  }

  public void addNet(NetChange net) {
    if (coversEpoch(net.getEpoch())) {
      nets.addNet(net);
    }
  }

  /** Reports wrong nets, and returns the check that needs the fills of the other loops too. */
  public FillSequenceCheck finishChecks(Violations violations) {
    nets.reportViolations(violations);
    return fillSequences;
  }

  private boolean coversEpoch(long epoch) {
    return epoch >= firstEpoch && epoch <= lastEpoch;
  }
}
