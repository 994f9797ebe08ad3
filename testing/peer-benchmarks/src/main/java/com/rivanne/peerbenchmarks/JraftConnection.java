package com.rivanne.peerbenchmarks;

import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.util.Endpoint;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Sends one group's batches to {@link JraftBatchProcessor}. Responses arrive on RPC threads. */
final class JraftConnection implements GroupConnection {
  private static final long TIMEOUT_MS = 120_000;

  private final RpcClient client;
  private final Endpoint leader;
  private final int group;
  private final AtomicLong appliedByteCount = new AtomicLong();
  private volatile @Nullable IllegalStateException failure;

  JraftConnection(RpcClient client, Endpoint leader, int group) {
    this.client = client;
    this.leader = leader;
    this.group = group;
  }

  @Override
  public boolean trySendBatch(byte[] payload, int length) {
    byte[] request =
        ByteBuffer.allocate(Integer.BYTES + length).putInt(group).put(payload, 0, length).array();
    try {
      client.invokeAsync(leader, request, this::handleResponse, TIMEOUT_MS);
      return true;
    } catch (RemotingException _) {
      // Bolt throws while the connection's write buffer is full.
      return false;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  @Override
  public long pollAppliedByteCount() {
    if (failure != null) {
      throw failure;
    }
    return appliedByteCount.get();
  }

  private void handleResponse(@Nullable Object response, @Nullable Throwable cause) {
    if (response instanceof Long byteCount) {
      appliedByteCount.accumulateAndGet(byteCount, Math::max);
    } else {
      failure =
          new IllegalStateException("a batch of group " + group + " failed: " + response, cause);
    }
  }
}
