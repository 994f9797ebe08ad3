package com.rivanne.cluster.control;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.ReferenceRejection;
import java.util.List;

/** The answer to a {@link ControlRequest}, in the version of that request. */
public sealed interface ControlResponse
    permits BustOutcome,
        ShardChanges,
        ControlResponse.Outcome,
        ControlResponse.RejectionPage,
        ControlResponse.ClosingPrices,
        ControlResponse.Rejection,
        ControlResponse.Refusal {
  void writeTo(ByteWriter frame);

  static ControlResponse readFrom(ByteReader frame) {
    int type = frame.readByte();
    return switch (type) {
      case Refusal.TYPE -> new Refusal(frame.readString());
      case Rejection.TYPE -> new Rejection(frame.readString());
      case BustOutcome.TYPE -> BustOutcome.readFrom(frame);
      case ShardChanges.TYPE -> ShardChanges.readFrom(frame);
      case Outcome.TYPE ->
          new Outcome(
              frame.readBoolean(),
              frame.readVarInt(),
              ShardListing.readFrom(frame),
              ShardControls.readFrom(frame),
              ListCodec.readList(frame, InstrumentBand::readFrom),
              AuctionOverview.readFrom(frame),
              CreditLimits.readFrom(frame),
              frame.readVarLong());
      case RejectionPage.TYPE ->
          new RejectionPage(ListCodec.readList(frame, ReferenceRejection::readFrom));
      case ClosingPrices.TYPE ->
          new ClosingPrices(ListCodec.readList(frame, InstrumentClose::readFrom));
      default -> throw new MalformedDataException("unknown control response type " + type);
    };
  }

  /**
   * The state of the shard after the request.
   *
   * @param applied false for a read, and for a command that expected another revision
   * @param cancelledOrderCount the number of orders that the command cancelled
   * @param bands each with its current reference price
   * @param creditCount the number of counts of the exposures that have renewed the shard's caps
   */
  record Outcome(
      boolean applied,
      int cancelledOrderCount,
      ShardListing listing,
      ShardControls controls,
      List<InstrumentBand> bands,
      AuctionOverview auctions,
      CreditLimits creditLimits,
      long creditCount)
      implements ControlResponse {
    static final int TYPE = 1;

    @Override
    public void writeTo(ByteWriter frame) {
      frame.writeByte(TYPE);
      frame.writeBoolean(applied);
      frame.writeVarInt(cancelledOrderCount);
      listing.writeTo(frame);
      controls.writeTo(frame);
      ListCodec.writeList(frame, bands, InstrumentBand::writeTo);
      auctions.writeTo(frame);
      creditLimits.writeTo(frame);
      frame.writeVarLong(creditCount);
    }
  }

  /** Consecutive rejections, in the order in which the shard stored them. Empty at the end. */
  record RejectionPage(List<ReferenceRejection> rejections) implements ControlResponse {
    /** Keeps a page, and a command with its rejections, below 1 MiB. */
    public static final int MAX_COUNT = 4_096;

    static final int TYPE = 2;

    @Override
    public void writeTo(ByteWriter frame) {
      frame.writeByte(TYPE);
      ListCodec.writeList(frame, rejections, ReferenceRejection::writeTo);
    }
  }

  /** The closing prices of one day, which a shard keeps from that day's close to its archiving. */
  record ClosingPrices(List<InstrumentClose> closes) implements ControlResponse {
    static final int TYPE = 3;

    @Override
    public void writeTo(ByteWriter frame) {
      frame.writeByte(TYPE);
      ListCodec.writeList(frame, closes, InstrumentClose::writeTo);
    }
  }

  /** The request cannot be served, by any replica. */
  record Rejection(String reason) implements ControlResponse {
    static final int TYPE = 9;

    @Override
    public void writeTo(ByteWriter frame) {
      frame.writeByte(TYPE);
      frame.writeString(reason);
    }
  }

  /** The replica cannot answer. A command may still commit. */
  record Refusal(String reason) implements ControlResponse {
    static final int TYPE = 0;

    @Override
    public void writeTo(ByteWriter frame) {
      frame.writeByte(TYPE);
      frame.writeString(reason);
    }
  }
}
