package com.rivanne.cluster.ledger;

import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.shard.CheckpointRequest;
import com.rivanne.cluster.shard.CheckpointResponse;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.transport.Connection;

/** One frame of {@link ServiceId#LEDGER}: a version byte, a type byte and the message's fields. */
public sealed interface LedgerMessage
    permits NetsRequest,
        NetsPage,
        SettledEpochRequest,
        SettledEpochResponse,
        BalancesRequest,
        BalancesPage,
        CalendarRequest,
        CalendarResponse,
        CredentialsRequest,
        CredentialsResponse,
        ScheduleRequest,
        ScheduleResponse,
        CreditRequest,
        CreditResponse,
        SwapRequest,
        SwapResponse,
        EpochsArchived {
  int VERSION = 1;

  /** Returns the number that the caller chose for its request, which the response repeats. */
  long requestId();

  /** Writes the type byte and the fields. */
  void writeTo(ByteWriter writer);

  default void send(Connection connection) {
    ByteWriter frame = connection.beginFrame();
    frame.writeByte(VERSION);
    writeTo(frame);
    connection.endFrame();
  }

  static LedgerMessage readFrom(ByteReader frame) {
    FormatVersions.checkVersion(frame, VERSION, "ledger protocol");
    int type = frame.readByte();
    return switch (type) {
      case NetsRequest.TYPE -> NetsRequest.readFields(frame);
      case NetsPage.TYPE -> NetsPage.readFields(frame);
      case SettledEpochRequest.TYPE -> SettledEpochRequest.readFields(frame);
      case SettledEpochResponse.TYPE -> SettledEpochResponse.readFields(frame);
      case BalancesRequest.TYPE -> BalancesRequest.readFields(frame);
      case BalancesPage.TYPE -> BalancesPage.readFields(frame);
      case CalendarRequest.TYPE -> CalendarRequest.readFields(frame);
      case CalendarResponse.TYPE -> CalendarResponse.readFields(frame);
      case CredentialsRequest.TYPE -> CredentialsRequest.readFields(frame);
      case CredentialsResponse.TYPE -> CredentialsResponse.readFields(frame);
      case ScheduleRequest.TYPE -> ScheduleRequest.readFields(frame);
      case ScheduleResponse.TYPE -> ScheduleResponse.readFields(frame);
      case CreditRequest.TYPE -> CreditRequest.readFields(frame);
      case CreditResponse.TYPE -> CreditResponse.readFields(frame);
      case EpochsArchived.TYPE -> EpochsArchived.readFields(frame);
      case SwapRequest.TYPE -> new SwapRequest(CheckpointRequest.readFrom(frame));
      case SwapResponse.TYPE -> new SwapResponse(CheckpointResponse.readFrom(frame));
      default -> throw new MalformedDataException("unknown ledger message type " + type);
    };
  }
}
