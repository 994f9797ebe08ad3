package com.rivanne.cluster.control;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.TradingPhase;
import java.util.List;

/**
 * The phases and prices of one shard.
 *
 * @param scheduleStep of the latest {@link AuctionCommand.RunScheduleStep}, or 0
 * @param instruments each one that the shard has opened
 */
public record AuctionOverview(long scheduleStep, List<InstrumentStatus> instruments) {
  public static final AuctionOverview EMPTY = new AuctionOverview(0, List.of());

  /** Returns whether an opening or closing auction that is not halted still waits for its end. */
  public boolean hasUnfinishedStep() {
    return instruments.stream().anyMatch(AuctionOverview::isFinishingStep);
  }

  static AuctionOverview readFrom(ByteReader reader) {
    return new AuctionOverview(
        reader.readVarLong(), ListCodec.readList(reader, InstrumentStatus::readFrom));
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(scheduleStep);
    ListCodec.writeList(writer, instruments, InstrumentStatus::writeTo);
  }

  private static boolean isFinishingStep(InstrumentStatus status) {
    InstrumentStatus.Auction auction = status.auction();
    return status.phase() == TradingPhase.AUCTION
        && auction != null
        && auction.ending()
        && (auction.type() == AuctionType.OPENING || auction.type() == AuctionType.CLOSING);
  }
}
