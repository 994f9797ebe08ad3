package com.rivanne.server.mock;

import com.rivanne.node.sealing.SettlementMessage.Cut;

/** What the mock shards of one process have seen of the ledger. Thread-safe. */
public final class LedgerProgress {
  private final int minLagEpochs;
  private long sealedEpoch;
  private long settledEpoch;
  private int leaderId;
  private int leaderChangeCount;
  private long sentBytes;

  public record Sample(
      long sealedEpoch, long settledEpoch, int leaderChangeCount, long sentBytes) {}

  /**
   * The shards seal at least {@code minLagEpochs} beyond the settled epoch, even before the cut.
   */
  public LedgerProgress(int minLagEpochs) {
    this.minLagEpochs = minLagEpochs;
  }

  synchronized void recordCut(int senderId, Cut cut) {
    if (senderId != leaderId && cut.throughEpoch() >= sealedEpoch) {
      leaderId = senderId;
      leaderChangeCount++;
    }
    settledEpoch = Math.max(settledEpoch, cut.settledEpoch());
    sealedEpoch = Math.max(sealedEpoch, Math.max(cut.throughEpoch(), settledEpoch + minLagEpochs));
  }

  synchronized void recordRows(int byteCount) {
    sentBytes += byteCount;
  }

  public synchronized Sample takeSample() {
    return new Sample(sealedEpoch, settledEpoch, leaderChangeCount, sentBytes);
  }
}
