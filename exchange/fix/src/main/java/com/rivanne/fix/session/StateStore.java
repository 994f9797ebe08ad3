package com.rivanne.fix.session;

import com.rivanne.client.ClientSession;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.wire.Checkpoint;
import com.rivanne.transport.EventLoop;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link SessionState} in a {@link ReplicatedCheckpoint}. The connection that logged on
 * last owns the session, and an earlier one fails its next save. One operation is in flight at a
 * time. Owned by the event loop.
 *
 * <pre>
 * payload = [0 logonTimeMs:i64 streamFence unansweredRequests] sessionState
 * </pre>
 */
public final class StateStore {
  // No format version of a SessionState, with which a payload of release 0.4.0 starts.
  private static final int FENCE_MARKER = 0;

  public interface Listener {
    void onLoad(SessionState state);

    void onSave(SessionState state);

    /** Another connection has saved the session since this one loaded or saved it. */
    void onConflict();

    void onStoreFailure(String cause);
  }

  private final String name;
  private final long logonTimeMs;
  private final StreamFence fence;
  private final UnansweredRequests unanswered;
  private final Listener listener;
  private final ReplicatedCheckpoint checkpoint;
  private ClientSession client;
  private long previousLogonTimeMs;
  private @Nullable SessionState savingState;
  private @Nullable SessionState queuedState;

  public StateStore(
      EventLoop loop,
      ClientSession client,
      SessionOptions options,
      StreamFence fence,
      UnansweredRequests unanswered,
      Listener listener) {
    this.client = client;
    name = options.name();
    logonTimeMs = options.sendingTimeMs();
    this.fence = fence;
    this.unanswered = unanswered;
    this.listener = listener;
    checkpoint =
        new ReplicatedCheckpoint(
            loop, name, swap -> this.client.swapCheckpoint(swap), new CheckpointEvents());
  }

  /** Continues on {@code newClient}, which repeats the operation in flight. */
  public void setClient(ClientSession newClient) {
    client = newClient;
    checkpoint.repeatSwaps();
  }

  /** Returns the SendingTime of the Logon that saved the loaded state, or 0 if that is unknown. */
  public long getPreviousLogonTimeMs() {
    return previousLogonTimeMs;
  }

  public boolean isIdle() {
    return checkpoint.isIdle();
  }

  /** Call after each logon to the gateway, which may follow a recovery of the ledger. */
  public void rereadLedger() {
    checkpoint.rereadLedger();
  }

  /** Returns whether a copy of the state is missing until the next save. */
  public boolean needsSave() {
    return checkpoint.needsWrite();
  }

  public void loadState() {
    checkpoint.readPayload(getShardCount());
  }

  public void saveState(SessionState state) {
    if (!isIdle()) {
      queuedState = state;
      return;
    }
    ByteWriter payload = new ByteWriter();
    payload.writeByte(FENCE_MARKER);
    payload.writeLong(logonTimeMs);
    fence.writeTo(payload);
    ByteWriter encodedState = new ByteWriter();
    state.writeTo(encodedState);
    unanswered.writeTo(
        payload, CopyRecord.MAX_PAYLOAD_BYTES - payload.getLength() - encodedState.getLength());
    payload.writeBytes(encodedState);
    SessionState shorterState =
        payload.getLength() > CopyRecord.MAX_PAYLOAD_BYTES ? state.shrinkState() : null;
    if (shorterState != null) {
      saveState(shorterState);
    } else {
      savingState = state;
      queuedState = null;
      checkpoint.writePayload(payload.toByteArray());
    }
  }

  public void onTick() {
    checkpoint.onTick();
  }

  public void onCheckpoint(Checkpoint current) {
    checkpoint.onCheckpoint(current);
  }

  private int getShardCount() {
    return client.getLogon().referenceData().getShardCount();
  }

  private SessionState decodePayload(byte[] payload) {
    if (payload.length == 0) {
      return SessionState.INITIAL;
    }
    ByteReader reader = new ByteReader(payload);
    if (reader.readByte() == FENCE_MARKER) {
      previousLogonTimeMs = reader.readLong();
      fence.readFrom(reader);
      unanswered.readFrom(reader);
    } else {
      reader.setPosition(0);
    }
    SessionState state = SessionState.readFrom(reader);
    state.validateFields(getShardCount());
    return state;
  }

  private final class CheckpointEvents implements ReplicatedCheckpoint.Listener {
    @Override
    public void onRead(byte[] payload) {
      SessionState state;
      try {
        state = decodePayload(payload);
      } catch (MalformedDataException e) {
        onMalformedValue(e);
        return;
      }
      listener.onLoad(state);
    }

    @Override
    public void onWrite() {
      SessionState state = Objects.requireNonNull(savingState);
      if (queuedState != null) {
        saveState(queuedState);
      }
      listener.onSave(state);
    }

    @Override
    public void onConflict() {
      listener.onConflict();
    }

    @Override
    public void onLimit() {
      listener.onStoreFailure(
          "too many sessions are stored; log on with a SenderCompID that was used before");
    }

    @Override
    public void onMalformedValue(MalformedDataException cause) {
      listener.onStoreFailure(
          "checkpoint '" + name + "' is not that of a FIX session: " + cause.getMessage());
    }
  }
}
