package com.rivanne.cluster.recovery;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.wire.HistoryIds;
import java.util.UUID;

/**
 * Whether gateways serve clients, and which history they serve. The ledger stores it. A restore or
 * a recovery closes the venue, and only the operator reopens it.
 *
 * @param revision rises with each change, so that a delayed duplicate has no effect
 * @param shardRoundSum the sum of the shards' recovery rounds at the last reopening
 * @param historyId one of the {@link HistoryIds}, which changes after any shard may have lost
 *     entries
 */
public record ClientAccess(long revision, boolean closed, long shardRoundSum, long historyId) {
  public static final ClientAccess INITIAL = new ClientAccess(0, false, 0, 0);
  public static final String CLOSED_MESSAGE =
      "the venue is closed to clients after a restore or recovery, until the operator has checked"
          + " credentials and controls and run 'rivanne reopen'";

  private static final int REVISION_BITS_PER_ROUND = 32;

  /**
   * Returns a change that applies whichever revisions the ledger lost before {@code ledgerRound}.
   */
  public static ClientAccess createForcedClosure(long ledgerRound) {
    return new ClientAccess(ledgerRound << REVISION_BITS_PER_ROUND, true, 0, 0);
  }

  /** Returns the change that gives a new cluster its first history ID. */
  public static ClientAccess createInitialization(UUID clusterId) {
    return new ClientAccess(0, false, 0, HistoryIds.deriveInitialId(clusterId));
  }

  /** Returns the revision of the ledger's latest forced closure, or 0 if it has had none. */
  public long getForcedRevision() {
    return revision >>> REVISION_BITS_PER_ROUND << REVISION_BITS_PER_ROUND;
  }

  public ClientAccess createClosure() {
    return new ClientAccess(revision + 1, true, shardRoundSum, historyId);
  }

  /**
   * Returns the change that reopens the venue. It takes {@code newHistoryId} if a shard has been
   * restored or recovered since the last reopening.
   */
  public ClientAccess createReopening(long currentRoundSum, long newHistoryId) {
    long id = currentRoundSum == shardRoundSum ? historyId : newHistoryId;
    return new ClientAccess(revision + 1, false, currentRoundSum, id);
  }

  /** A reopening applies only to the closure that the operator has examined. */
  public boolean isApplicable(ClientAccess change) {
    if (change.revision == 0) {
      return equals(INITIAL) && HistoryIds.isDerived(change.historyId);
    }
    return change.closed ? change.revision > revision : closed && change.revision == revision + 1;
  }

  /** Returns the state after {@code change}. A closure keeps the history. */
  public ClientAccess applyChange(ClientAccess change) {
    if (!isApplicable(change)) {
      return this;
    }
    return change.closed
        ? new ClientAccess(change.revision, true, shardRoundSum, historyId)
        : change;
  }

  public static ClientAccess readFrom(ByteReader reader) {
    return new ClientAccess(
        reader.readVarLong(), reader.readBoolean(), reader.readVarLong(), reader.readVarLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision);
    writer.writeBoolean(closed);
    writer.writeVarLong(shardRoundSum);
    writer.writeVarLong(historyId);
  }
}
