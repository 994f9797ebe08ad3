package com.rivanne.cluster.control;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.List;

/** The answer to a {@link ControlRequest}, in the version of that request. */
public sealed interface ControlResponse {
  void writeTo(ByteWriter frame);

  static ControlResponse readFrom(ByteReader frame) {
    return frame.readBoolean()
        ? new Outcome(
            frame.readBoolean(),
            frame.readVarInt(),
            ShardListing.readFrom(frame),
            ShardControls.readFrom(frame),
            ListCodec.readList(frame, InstrumentBand::readFrom))
        : new Refusal(frame.readString());
  }

  /**
   * The state of the shard after the request.
   *
   * @param applied false for a read, and for a command that expected another revision
   * @param cancelledOrderCount the number of orders that the command cancelled
   * @param bands each with its current reference price
   */
  record Outcome(
      boolean applied,
      int cancelledOrderCount,
      ShardListing listing,
      ShardControls controls,
      List<InstrumentBand> bands)
      implements ControlResponse {
    @Override
    public void writeTo(ByteWriter frame) {
      frame.writeBoolean(true);
      frame.writeBoolean(applied);
      frame.writeVarInt(cancelledOrderCount);
      listing.writeTo(frame);
      controls.writeTo(frame);
      ListCodec.writeList(frame, bands, InstrumentBand::writeTo);
    }
  }

  /** The replica cannot answer. A command may still commit. */
  record Refusal(String reason) implements ControlResponse {
    @Override
    public void writeTo(ByteWriter frame) {
      frame.writeBoolean(false);
      frame.writeString(reason);
    }
  }
}
