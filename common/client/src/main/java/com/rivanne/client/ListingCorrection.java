package com.rivanne.client;

import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.protocol.wire.Query;
import com.rivanne.transport.Connection;
import java.util.BitSet;

/**
 * A logon whose listing lacks or has changed instruments that the session knows. Either that
 * gateway is outdated, or an earlier one listed rows of its instrument file that no shard has.
 * Queries to the shards concerned decide which. Owned by the session's event loop.
 */
final class ListingCorrection {
  private final LogonAccepted logon;
  private final BitSet changedIds;
  private final BitSet unconfirmedShards = new BitSet();

  ListingCorrection(ReferenceData known, LogonAccepted logon) {
    this.logon = logon;
    changedIds = logon.referenceData().findChangedIds(known);
    unconfirmedShards.set(0);
    changedIds.stream().map(known::getShard).forEach(unconfirmedShards::set);
  }

  LogonAccepted getLogon() {
    return logon;
  }

  BitSet getChangedIds() {
    return changedIds;
  }

  boolean isConfirmed() {
    return unconfirmedShards.isEmpty();
  }

  void sendNextQuery(MessageEncoder encoder, Connection connection) {
    encoder.writeQuery(
        connection.beginFrame(), Query.forListingBarrier(unconfirmedShards.nextSetBit(0)));
    connection.endFrame();
  }

  /** Call when the last query has succeeded without a change of the listing. */
  void confirmShard() {
    unconfirmedShards.clear(unconfirmedShards.nextSetBit(0));
  }
}
