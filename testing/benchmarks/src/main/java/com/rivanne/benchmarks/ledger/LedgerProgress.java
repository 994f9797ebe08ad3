package com.rivanne.benchmarks.ledger;

import com.rivanne.node.sealing.SettlementMessage.Cut;

/** What the mock shards of one process have seen of the ledger. Thread-safe. */
final class LedgerProgress {
  private long sealedEpoch;
  private long settledEpoch;
  private int leaderId;
  private int leaderChangeCount;
  private long sentBytes;

  record Sample(long sealedEpoch, long settledEpoch, int leaderChangeCount, long sentBytes) {}

  synchronized void recordCut(int senderId, Cut cut) {
    if (senderId != leaderId && cut.throughEpoch() >= sealedEpoch) {
      leaderId = senderId;
      leaderChangeCount++;
    }
    sealedEpoch = Math.max(sealedEpoch, cut.throughEpoch());
    settledEpoch = Math.max(settledEpoch, cut.settledEpoch());
  }

  synchronized void recordRows(int byteCount) {
    sentBytes += byteCount;
  }

  synchronized Sample takeSample() {
    return new Sample(sealedEpoch, settledEpoch, leaderChangeCount, sentBytes);
  }
}
