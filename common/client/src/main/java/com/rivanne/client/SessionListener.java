package com.rivanne.client;

import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.MarketEvent;
import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.Checkpoint;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.SessionError;

/**
 * Receives the events of a {@link ClientSession} on its event loop. A method may call the session,
 * but must neither block nor throw. Mutable arguments are valid only during the call.
 */
public interface SessionListener {
  /** Called after each logon, so again after each reconnect. */
  default void onLogon(LogonAccepted logon) {}

  /**
   * Instruments or permitted firms were added while connected. Otherwise {@link #onLogon} has them.
   */
  default void onListingChange(LogonAccepted logon) {}

  /** A connection or an attempt to connect has ended. The session tries the next gateway. */
  default void onDisconnect(String reason) {}

  /** The gateway is stopping or is cut off from shards. The session moves to the next one. */
  default void onGatewayLeaving(String message) {}

  /** A gateway refused the session for a cause that a retry cannot fix. The session is closed. */
  default void onFailure(SessionError error) {}

  /** Delivers the one result of a submitted request. {@code reason} implies the status. */
  default void onResult(long correlationId, Reason reason, long orderId) {}

  /** Delivers a result with its day, as in {@link Result#tradingDay}. Override either method. */
  default void onResult(long correlationId, Reason reason, long orderId, int tradingDay) {
    onResult(correlationId, reason, orderId);
  }

  /** An attempt was refused or lost its connection, and the request is still pending. */
  default void onRetry(long correlationId, Reason reason) {}

  /** Every start position of the subscription is known, so no later event can be missed. */
  default void onSubscribed() {}

  /** Delivers a report. The reports of one shard come in order, without gap or repeat. */
  default void onReport(ExecutionReport report) {}

  /** Delivers the {@link ExecutionReport#isBust reversal} of a fill, in order with the reports. */
  default void onBust(ExecutionReport bust) {}

  /** Every report of {@code shard} with an epoch below {@code openEpoch} has been delivered. */
  default void onProgress(int shard, long openEpoch) {}

  /** Delivers the stored value after a {@link ClientSession#swapCheckpoint}. */
  default void onCheckpoint(Checkpoint checkpoint) {}

  /** Delivers an event of a subscribed instrument. {@link BookBuilder} turns them into books. */
  default void onMarketEvent(MarketEvent event) {}

  /** Delivers a settled change. Changes come in epoch order, without gap or repeat. */
  default void onNet(NetChange net) {}

  /** Every epoch through {@code epoch} is settled, and its changes have been delivered. */
  default void onEpochSettled(long epoch) {}
}
