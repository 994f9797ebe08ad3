package com.rivanne.load.verification;

import static com.rivanne.codec.BitMixer.mixBits;

import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.NetChange;
import org.agrona.collections.Long2LongCounterMap;

/**
 * Checks for each epoch that the ledger's nets equal those of the received fills. Not thread-safe.
 *
 * <p>The digest of a set of changes is the sum of {@code weight(firm, asset) * change} modulo 2^64.
 * It is linear, so fills need not be netted first, and the weights are odd, so no single wrong row
 * can go unnoticed. A net beyond 64 bits, which no workload reaches, counts as a difference.
 */
public final class NetsCheck {
  // Holds only the epochs whose digests of fills and of nets differ.
  private final Long2LongCounterMap differenceByEpoch = new Long2LongCounterMap(0);
  private long currentEpoch;
  private long currentDifference;

  public void addFill(ExecutionReport fill) {
    // Arithmetic, because the CPU cannot predict a branch on the side. A sell has code 1.
    long positionChange = (1L - 2L * fill.getSideCode()) * fill.getQuantity();
    long cashChange = -positionChange * fill.getPrice();
    addDigest(
        fill.getEpoch(),
        computeWeight(fill.getFirm(), fill.getInstrumentId()) * positionChange
            + computeWeight(fill.getFirm(), NetChange.CASH) * cashChange);
  }

  public void addBust(ExecutionReport bust) {
    addFill(new ExecutionReport().copyFrom(bust).setSide(bust.getSide().getOpposite()));
  }

  public void addNet(NetChange net) {
    long overflowBits = net.getChangeHigh() ^ (net.getChangeLow() >> (Long.SIZE - 1));
    long change = net.getChangeLow() + (overflowBits == 0 ? 0 : mixBits(overflowBits));
    addDigest(net.getEpoch(), -computeWeight(net.getFirm(), net.getAsset()) * change);
  }

  /** Reports every epoch that differs. All fills and nets of the epochs must have been added. */
  public void reportViolations(Violations violations) {
    flushCurrentEpoch();
    differenceByEpoch.forEach(
        (epoch, _) ->
            violations.addViolation(
                "the ledger's nets of epoch " + epoch + " differ from the received fills"));
  }

  private void addDigest(long epoch, long digest) {
    if (epoch != currentEpoch) {
      flushCurrentEpoch();
      currentEpoch = epoch;
    }
    currentDifference += digest;
  }

  private void flushCurrentEpoch() {
    differenceByEpoch.addAndGet(currentEpoch, currentDifference);
    currentDifference = 0;
  }

  private static long computeWeight(int firm, int asset) {
    return mixBits(((long) firm << Integer.SIZE) | Integer.toUnsignedLong(asset)) | 1;
  }
}
