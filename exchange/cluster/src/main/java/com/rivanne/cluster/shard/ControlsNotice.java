package com.rivanne.cluster.shard;

import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.FirmValues;
import com.rivanne.cluster.control.ShardControls;
import com.rivanne.cluster.control.ShardListing;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.transport.Connection;

/**
 * The controls that gateways need. A leader sends it before its {@link LeadershipNotice}, and after
 * each change.
 */
public record ControlsNotice(
    int shard, long tenure, ShardListing listing, FirmValues maxOrderRates) {
  public static ControlsNotice of(long tenure, ShardListing listing, ShardControls controls) {
    return new ControlsNotice(
        listing.shard(), tenure, listing, controls.getValues(FirmControl.MAX_ORDER_RATE));
  }

  public static ControlsNotice readFrom(ByteReader frame) {
    return new ControlsNotice(
        frame.readVarInt(),
        frame.readVarLong(),
        ShardListing.readFrom(frame),
        FirmValues.readFrom(frame));
  }

  public void send(Connection connection) {
    ByteWriter frame = ShardMessageType.CONTROLS.beginFrame(connection);
    frame.writeVarInt(shard);
    frame.writeVarLong(tenure);
    listing.writeTo(frame);
    maxOrderRates.writeTo(frame);
    connection.endFrame();
  }
}
