package com.rivanne.peerbenchmarks;

import io.aeron.ExclusivePublication;
import io.aeron.Image;
import io.aeron.Publication;
import io.aeron.cluster.codecs.CloseReason;
import io.aeron.cluster.service.ClientSession;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredService;
import io.aeron.logbuffer.Header;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Answers each message with the count of applied bytes, on the service container's thread. */
final class AeronCountingService implements ClusteredService {
  private final UnsafeBuffer response = new UnsafeBuffer(new byte[Long.BYTES]);
  private long appliedByteCount;

  @Override
  public void onSessionMessage(
      ClientSession session,
      long timestamp,
      DirectBuffer buffer,
      int offset,
      int length,
      Header header) {
    appliedByteCount += length;
    response.putLong(0, appliedByteCount);
    long result;
    do {
      result = session.offer(response, 0, Long.BYTES);
    } while (result == Publication.BACK_PRESSURED || result == Publication.ADMIN_ACTION);
  }

  @Override
  public void onStart(Cluster cluster, Image snapshotImage) {}

  @Override
  public void onSessionOpen(ClientSession session, long timestamp) {}

  @Override
  public void onSessionClose(ClientSession session, long timestamp, CloseReason closeReason) {}

  @Override
  public void onTimerEvent(long correlationId, long timestamp) {}

  @Override
  public void onTakeSnapshot(ExclusivePublication snapshotPublication) {}

  @Override
  public void onRoleChange(Cluster.Role newRole) {}

  @Override
  public void onTerminate(Cluster cluster) {}
}
