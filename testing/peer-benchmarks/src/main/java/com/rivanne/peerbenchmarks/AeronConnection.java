package com.rivanne.peerbenchmarks;

import io.aeron.cluster.client.AeronCluster;
import org.agrona.concurrent.UnsafeBuffer;

/** A session with one Aeron cluster. It ends with the Aeron client that its context names. */
final class AeronConnection implements GroupConnection {
  private final AeronCluster cluster;
  private final UnsafeBuffer payloadBuffer = new UnsafeBuffer();
  private long appliedByteCount;

  AeronConnection(AeronCluster.Context context) {
    cluster =
        AeronCluster.connect(
            context.egressListener(
                (_, _, buffer, offset, _, _) -> appliedByteCount = buffer.getLong(offset)));
  }

  @Override
  public boolean trySendBatch(byte[] payload, int length) {
    payloadBuffer.wrap(payload);
    return cluster.offer(payloadBuffer, 0, length) > 0;
  }

  @Override
  public long pollAppliedByteCount() {
    int fragmentCount;
    do {
      fragmentCount = cluster.pollEgress();
    } while (fragmentCount > 0);
    return appliedByteCount;
  }
}
