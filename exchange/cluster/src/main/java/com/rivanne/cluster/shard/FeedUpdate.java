package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.transport.Connection;

/**
 * Changes the {@link FeedFilter} of a link. The receiver sends its buffered reports, applies the
 * update, and then sends an empty feed frame for each shard that it leads. That frame tells the
 * gateway from which report sequence the new filter holds.
 */
public record FeedUpdate(long filterVersion, ReportSelection added, ReportSelection removed) {
  public static FeedUpdate readFrom(ByteReader frame) {
    return new FeedUpdate(
        frame.readVarLong(), ReportSelection.readFrom(frame), ReportSelection.readFrom(frame));
  }

  public void send(Connection connection) {
    ByteWriter frame = ShardMessageType.FEED_UPDATE.beginFrame(connection);
    frame.writeVarLong(filterVersion);
    added.writeTo(frame);
    removed.writeTo(frame);
    connection.endFrame();
  }
}
