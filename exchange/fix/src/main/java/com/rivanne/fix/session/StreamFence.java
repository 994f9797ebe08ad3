package com.rivanne.fix.session;

import com.rivanne.client.ClientSession;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.fix.venue.Venue;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.StreamClosures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the requests of a session's earlier connections from executing after a takeover. Each
 * connection has its own stream of requests, which every save lists. The next connection closes the
 * listed streams on each shard, and sends a shard nothing else before that. Owned by the event
 * loop.
 */
public final class StreamFence {
  // A shard without a leader must not keep the session from the others.
  private static final long MAX_LOGON_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A stream, and the shards that may still execute its requests. */
  private record OpenStream(long streamId, BitSet shards) {
    static OpenStream readFrom(ByteReader reader) {
      return new OpenStream(reader.readLong(), BitSet.valueOf(reader.readByteArray()));
    }

    void writeTo(ByteWriter writer) {
      writer.writeLong(streamId);
      writer.writeByteArray(shards.toByteArray());
    }
  }

  private final Venue venue;
  private final ClientSession client;
  // Oldest first.
  private final List<OpenStream> earlierStreams = new ArrayList<>();
  // Has an entry for each shard on which a stream is being closed.
  private final Map<Integer, Queue<Consumer<Reason>>> waitingActionsByShard = new HashMap<>();
  private final BitSet unansweredShards = new BitSet();
  private @Nullable Runnable logonAction;
  // Before the takeover, the newest stream is still that of the session's owner.
  private @Nullable OpenStream ownerStream;
  private boolean hasUnansweredAttempt;
  private boolean ownStreamEnded;

  public StreamFence(Venue venue, ClientSession client) {
    this.venue = venue;
    this.client = client;
  }

  /** Loads the output of {@link #writeTo}. */
  void readFrom(ByteReader reader) {
    earlierStreams.addAll(ListCodec.readList(reader, OpenStream::readFrom));
    if (earlierStreams.size() > StreamClosures.MAX_STREAMS
        || earlierStreams.stream().anyMatch(stream -> !isValid(stream))) {
      throw new MalformedDataException("openStreams is out of range");
    }
    ownerStream = earlierStreams.isEmpty() ? null : earlierStreams.getLast();
  }

  void writeTo(ByteWriter writer) {
    List<OpenStream> streams = new ArrayList<>(earlierStreams);
    if (!ownStreamEnded) {
      BitSet shards = new BitSet();
      shards.set(0, getShardCount());
      streams.add(new OpenStream(client.getStreamId(), shards));
    }
    ListCodec.writeList(writer, streams, OpenStream::writeTo);
  }

  /**
   * Makes room in the list for this connection's stream. The gateway passes the closure of a
   * removed stream to each shard before any request of this connection.
   */
  public void prepareTakeover() {
    if (earlierStreams.size() == StreamClosures.MAX_STREAMS) {
      OpenStream oldest = earlierStreams.removeFirst();
      client.submitQuery(
          StreamClosures.createQuery(oldest.shards().nextSetBit(0), oldest.streamId()), _ -> {});
    }
  }

  /**
   * Call after each save. The first call starts to close the earlier streams, and runs {@code
   * action} once each shard has answered, or after a timeout. Any other runs it at once.
   */
  public void completeTakeover(Runnable action) {
    logonAction = action;
    if (ownerStream == null) {
      runLogonAction();
    } else {
      ownerStream = null;
      startClosures();
      venue.loop().schedule(MAX_LOGON_DELAY_NS, this::runLogonAction);
    }
  }

  /**
   * Runs the actions of {@code shard} in order: with {@link Reason#NONE} once it executes no
   * request of an earlier connection, or with the refusal of the next attempt to ensure that.
   */
  public void runAfterFence(int shard, Consumer<Reason> action) {
    Queue<Consumer<Reason>> waitingActions =
        waitingActionsByShard.isEmpty() ? null : waitingActionsByShard.get(shard);
    if (waitingActions == null) {
      action.accept(Reason.NONE);
    } else {
      waitingActions.add(action);
    }
  }

  /** Notes that a request of this connection may still be in transit, although it has a result. */
  public void recordUnansweredAttempt() {
    hasUnansweredAttempt = true;
  }

  /** Call before the final save if every request has a result, and no further one will be sent. */
  public void endOwnStream() {
    ownStreamEnded = !hasUnansweredAttempt;
  }

  private void startClosures() {
    for (int shard = 0; shard < getShardCount(); shard++) {
      if (findOpenStream(shard) != null
          && waitingActionsByShard.putIfAbsent(shard, new ArrayDeque<>()) == null) {
        unansweredShards.set(shard);
        closeNextStream(shard);
      }
    }
  }

  private void closeNextStream(int shard) {
    OpenStream stream = findOpenStream(shard);
    if (stream == null) {
      runWaitingActions(shard, Reason.NONE);
      waitingActionsByShard.remove(shard);
      return;
    }
    client.submitQuery(
        StreamClosures.createQuery(shard, stream.streamId()),
        result -> {
          if (result.reason() == Reason.NONE) {
            recordClosure(stream, shard);
            closeNextStream(shard);
          } else {
            runWaitingActions(shard, Query.getBarrierReason(result.reason()));
            venue.scheduleRetry(client, () -> closeNextStream(shard));
          }
        });
  }

  private void recordClosure(OpenStream stream, int shard) {
    stream.shards().clear(shard);
    earlierStreams.removeIf(earlier -> earlier.shards().isEmpty());
  }

  private void runWaitingActions(int shard, Reason reason) {
    Queue<Consumer<Reason>> actions = waitingActionsByShard.getOrDefault(shard, new ArrayDeque<>());
    while (!actions.isEmpty()) {
      actions.remove().accept(reason);
    }
    unansweredShards.clear(shard);
    if (unansweredShards.isEmpty()) {
      venue.loop().defer(this::runLogonAction);
    }
  }

  private void runLogonAction() {
    Runnable action = logonAction;
    logonAction = null;
    if (action != null) {
      action.run();
    }
  }

  private @Nullable OpenStream findOpenStream(int shard) {
    return earlierStreams.stream()
        .filter(stream -> !stream.equals(ownerStream) && stream.shards().get(shard))
        .findFirst()
        .orElse(null);
  }

  private boolean isValid(OpenStream stream) {
    return stream.streamId() >= 0
        && !stream.shards().isEmpty()
        && stream.shards().length() <= getShardCount();
  }

  private int getShardCount() {
    return client.getLogon().referenceData().getShardCount();
  }
}
