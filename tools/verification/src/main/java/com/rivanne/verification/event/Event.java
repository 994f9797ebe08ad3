package com.rivanne.verification.event;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.rivanne.client.BustReport;
import com.rivanne.client.MassCancel;
import com.rivanne.client.Net;
import com.rivanne.client.OrderQuery;
import com.rivanne.client.OrderState;
import com.rivanne.client.Report;
import com.rivanne.client.Request;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.Reason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One line of a record. A send is recorded before it happens, and a receipt after it. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
  /** Returns the time since the start of the record, which rises strictly from event to event. */
  long timeNs();

  /** The first event. The books of {@code instruments} are empty. */
  record Started(long timeNs, long seed, List<Instrument> instruments) implements Event {}

  /** A new client instance has logged on, and resumes the stream of {@code participant}. */
  record Connected(long timeNs, int clientId, Participant participant) implements Event {}

  /** A client instance ended with an error. */
  record Terminated(long timeNs, int clientId, String error) implements Event {}

  /** One call of {@code submitRequest}. */
  record Sent(long timeNs, int clientId, Request request) implements Event {}

  /** The result of the {@link Sent} event at {@code sentNs}. */
  record Answered(long timeNs, long sentNs, Reason reason, long orderId) implements Event {}

  /** One call of {@code cancelOrders}, with its result. */
  record MassCancelled(
      long timeNs, long sentNs, MassCancel request, Reason reason, long cancelledOrderCount)
      implements Event {}

  /** An operator's command, first sent at {@code sentNs}, has succeeded on every shard. */
  record RestrictionChanged(long timeNs, long sentNs, Restriction restriction, boolean inForce)
      implements Event {}

  /** The close of a trading day, first requested at {@code sentNs}, has settled. */
  record DayClosed(long timeNs, long sentNs, long closeEpoch) implements Event {}

  /**
   * The issue or revocation of a credential, first sent at {@code sentNs}, has succeeded, and the
   * gateways with the indexes in {@code confirmedGateways} have said that they apply it.
   */
  record CredentialChanged(
      long timeNs, long sentNs, String name, boolean revoked, List<Integer> confirmedGateways)
      implements Event {}

  /** A gateway has accepted the token of credential {@code name}, or has refused it as invalid. */
  record LogonDecided(long timeNs, long sentNs, String name, int gatewayIndex, boolean accepted)
      implements Event {}

  /** The result of the one order of an added firm and instrument, or of a retry of that order. */
  record AdditionUsed(long timeNs, int firm, Reason reason, long orderId) implements Event {}

  /** The result of any attempt of an order that was first sent before its addition. */
  record AdditionRaced(long timeNs, Request request, Reason reason, long orderId)
      implements Event {}

  /** A query, with null {@code matches} if it failed. */
  record Queried(long timeNs, long sentNs, OrderQuery query, @Nullable List<OrderState> matches)
      implements Event {}

  record ReportReceived(long timeNs, int clientId, Report report) implements Event {}

  record BustReceived(long timeNs, int clientId, BustReport bust) implements Event {}

  /** An operator's command to bust a fill has its final answer. */
  record BustAnswered(long timeNs, BustAnswer answer) implements Event {}

  record NetReceived(long timeNs, int clientId, Net net) implements Event {}

  record EpochSettled(long timeNs, int clientId, long epoch) implements Event {}

  /** A linearizable read of the ledger, which unlike a stream gives an upper bound. */
  record LedgerRead(long timeNs, long sentNs, long settledEpoch) implements Event {}

  record FaultInjected(long timeNs, String description) implements Event {}

  /** No fault is in force, and none follows until the cluster has made progress. */
  record Healed(long timeNs) implements Event {}

  /** The last event. Every request is resolved, and every stream is complete. */
  record Finished(long timeNs) implements Event {}
}
