package com.rivanne.fix.session;

import com.rivanne.client.ClientSession;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.wire.Checkpoint;
import com.rivanne.protocol.wire.SwapCheckpoint;
import com.rivanne.transport.EventLoop;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link SessionState} in a checkpoint of the cluster. Each save is a compare-and-set, so
 * the connection that logged on last owns the session, and an earlier one fails its next save. One
 * operation is in flight at a time, and is repeated until it is answered. Owned by the event loop.
 *
 * <pre>
 * value = nonce:i64 [0 logonTimeMs:i64 streamFence] sessionState
 * </pre>
 */
public final class StateStore {
  private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(300);
  // No format version of a SessionState, which follows the nonce in a value of release 0.4.0.
  private static final int FENCE_MARKER = 0;

  public interface Listener {
    void onLoad(SessionState state);

    void onSave(SessionState state);

    /** Another connection has saved the session since this one loaded or saved it. */
    void onConflict();

    void onStoreFailure(String cause);
  }

  private final EventLoop loop;
  private final String name;
  private final long logonTimeMs;
  private final StreamFence fence;
  private final Listener listener;
  private ClientSession client;
  private long version = SwapCheckpoint.READ_ONLY;
  private @Nullable SwapCheckpoint operation;
  private long sentAtNs;
  private long previousLogonTimeMs;
  private @Nullable SessionState savingState;
  private @Nullable SessionState queuedState;

  public StateStore(
      EventLoop loop,
      ClientSession client,
      SessionOptions options,
      StreamFence fence,
      Listener listener) {
    this.loop = loop;
    this.client = client;
    name = options.name();
    logonTimeMs = options.sendingTimeMs();
    this.fence = fence;
    this.listener = listener;
  }

  /** Continues on {@code newClient}, which repeats the operation in flight. */
  public void setClient(ClientSession newClient) {
    client = newClient;
    if (operation != null) {
      sendOperation(operation);
    }
  }

  /** Returns the SendingTime of the Logon that saved the loaded state, or 0 if that is unknown. */
  public long getPreviousLogonTimeMs() {
    return previousLogonTimeMs;
  }

  public boolean isIdle() {
    return operation == null;
  }

  public void loadState() {
    sendOperation(new SwapCheckpoint(name, SwapCheckpoint.READ_ONLY, new byte[0]));
  }

  public void saveState(SessionState state) {
    if (operation != null) {
      queuedState = state;
      return;
    }
    ByteWriter value = new ByteWriter();
    // A nonce, by which the answer to a repeated operation shows whether the first one succeeded.
    value.writeLong(loop.getRandom().nextLong());
    value.writeByte(FENCE_MARKER);
    value.writeLong(logonTimeMs);
    fence.writeTo(value);
    state.writeTo(value);
    SessionState shorterState =
        value.getLength() > SwapCheckpoint.MAX_VALUE_BYTES ? state.shrinkState() : null;
    if (shorterState != null) {
      saveState(shorterState);
    } else {
      savingState = state;
      queuedState = null;
      sendOperation(new SwapCheckpoint(name, version, value.toByteArray()));
    }
  }

  public void onTick() {
    if (operation != null && loop.getTimeNs() - sentAtNs >= RETRY_INTERVAL_NS) {
      sendOperation(operation);
    }
  }

  public void onCheckpoint(Checkpoint current) {
    SwapCheckpoint answered = operation;
    if (answered == null || (current.version() <= version && !current.limitReached())) {
      return;
    }
    SessionState state = savingState;
    operation = null;
    savingState = null;
    if (current.limitReached()) {
      listener.onStoreFailure(
          "too many sessions are stored; log on with a SenderCompID that was used before");
    } else if (state == null) {
      version = current.version();
      decodeValue(current.value());
    } else if (Arrays.equals(current.value(), answered.value())) {
      version = current.version();
      if (queuedState != null) {
        saveState(queuedState);
      }
      listener.onSave(state);
    } else {
      // The version stays stale, so that every later save fails too.
      listener.onConflict();
    }
  }

  private void decodeValue(byte[] value) {
    SessionState state = SessionState.INITIAL;
    try {
      if (value.length > 0) {
        ByteReader reader = new ByteReader(value);
        reader.skipBytes(Long.BYTES);
        if (reader.readByte() == FENCE_MARKER) {
          previousLogonTimeMs = reader.readLong();
          fence.readFrom(reader);
        } else {
          reader.setPosition(Long.BYTES);
        }
        state = SessionState.readFrom(reader);
        state.validateFields(client.getLogon().referenceData().getShardCount());
      }
    } catch (MalformedDataException e) {
      listener.onStoreFailure(
          "checkpoint '" + name + "' is not that of a FIX session: " + e.getMessage());
      return;
    }
    listener.onLoad(state);
  }

  private void sendOperation(SwapCheckpoint swap) {
    operation = swap;
    sentAtNs = loop.getTimeNs();
    client.swapCheckpoint(swap);
  }
}
