package com.rivanne.transport;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An accepted connection whose socket and encryption can move to another event loop and back, which
 * neither its handler nor its peer notices. Meanwhile each iteration of the two loops passes its
 * frames to the other in one buffer. The peer must bound what it sends, because the socket is read
 * even while the owner is busy. Owned by the loop that accepted it.
 */
public final class OffloadableConnection implements Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(OffloadableConnection.class);

  // A socket that its peer closes during a move can be lost without an event.
  private static final long MOVE_CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_MOVE_CHECK_COUNT = 10;
  // A timer, unlike a task, runs only after its loop has polled the sockets again.
  private static final long READ_CHECK_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private final EventLoop loop;
  private final int peerNodeId;
  private final FramePipe output = new FramePipe();
  private final DeferredTask outputTask;
  private ConnectionHandler handler = (connection, frame) -> {};
  // At most one of the two is set, and none during a move.
  private @Nullable Connection localSocket;
  private @Nullable SocketHandler remoteHandler;
  // While localSocket is null, the loop that has the socket, or from or to which it is moving.
  private EventLoop otherLoop;
  private boolean readCheckPending;
  private boolean hasReadProgress;
  private long moveCount;
  private boolean closed;

  private OffloadableConnection(EventLoop loop, int peerNodeId) {
    this.loop = loop;
    this.peerNodeId = peerNodeId;
    otherLoop = loop;
    outputTask = new DeferredTask(loop, this::sendOutput);
  }

  /** Returns an acceptor for {@code loop}, which wraps each connection for {@code factory}. */
  public static Acceptor createAcceptor(
      EventLoop loop, Function<OffloadableConnection, ConnectionHandler> factory) {
    return socket -> {
      var connection = new OffloadableConnection(loop, socket.getPeerNodeId());
      connection.localSocket = socket;
      connection.handler = factory.apply(connection);
      return connection.new SocketHandler(loop, socket);
    };
  }

  public boolean isOffloaded() {
    return localSocket == null;
  }

  /**
   * Starts to move the socket to {@code target}, another loop of this host. Does nothing if it is
   * offloaded already, congested or unable to move. Must not be called while a frame is delivered.
   */
  public void offloadSocket(EventLoop target) {
    if (localSocket != null
        && localSocket.tryMoveToLoop(target, socket -> new SocketHandler(target, socket))) {
      localSocket = null;
      otherLoop = target;
      checkMove(++moveCount, MAX_MOVE_CHECK_COUNT);
    }
  }

  /** Starts to move an offloaded socket back. It stays offloaded if it is moving or congested. */
  public void reclaimSocket() {
    SocketHandler remote = remoteHandler;
    if (remote != null && !closed) {
      sendOutput();
      remoteHandler = null;
      checkMove(++moveCount, MAX_MOVE_CHECK_COUNT);
      remote.socketLoop.execute(remote::returnSocket);
    }
  }

  /**
   * Returns whether the socket has been read, and its frames delivered, since this method last
   * returned true. It is false while another loop that has the socket is stalled. Call it from a
   * timer.
   */
  public boolean checkReadProgress() {
    if (localSocket != null) {
      hasReadProgress = false;
      return true;
    }
    boolean hasProgress = hasReadProgress;
    hasReadProgress = false;
    if (!readCheckPending) {
      readCheckPending = true;
      runAfterOtherLoop(
          READ_CHECK_DELAY_NS,
          () -> {
            readCheckPending = false;
            hasReadProgress = remoteHandler != null || closed;
          });
    }
    return hasProgress;
  }

  /**
   * Lets {@code write} encode frames on the loop that has the socket, in order with all other
   * frames. It counts as {@code byteCount} queued bytes until then, and may not run after a close.
   */
  public void offloadWrite(int byteCount, Consumer<Connection> write) {
    if (localSocket != null) {
      write.accept(localSocket);
    } else if (!closed) {
      output.addTask(byteCount, write);
      outputTask.requestRun();
    }
  }

  @Override
  public int getPeerNodeId() {
    return peerNodeId;
  }

  @Override
  public ByteWriter beginFrame() {
    return localSocket != null ? localSocket.beginFrame() : output.getEncoder().beginFrame();
  }

  @Override
  public void endFrame() {
    if (localSocket != null) {
      localSocket.endFrame();
      return;
    }
    output.getEncoder().endFrame(this);
    if (closed) {
      output.getEncoder().clear();
    } else {
      outputTask.requestRun();
    }
  }

  @Override
  public void failFrame(RuntimeException failure) {
    if (localSocket != null) {
      localSocket.failFrame(failure);
      return;
    }
    LOGGER.error("Closing a connection for which a frame cannot be encoded", failure);
    output.getEncoder().discardOpenFrame();
    close();
  }

  @Override
  public long getQueuedBytes() {
    if (localSocket != null) {
      return localSocket.getQueuedBytes();
    }
    return output.getQueuedBytes() + (remoteHandler == null ? 0 : remoteHandler.queuedBytes);
  }

  @Override
  public boolean isClosed() {
    return closed || (localSocket != null && localSocket.isClosed());
  }

  @Override
  public void setReadingEnabled(boolean enabled) {
    throw new UnsupportedOperationException("an offloadable connection is always read");
  }

  @Override
  public void close() {
    if (localSocket != null) {
      localSocket.close();
    } else {
      closeOffloaded(CLOSED_LOCALLY);
    }
  }

  /** Counts only the time in which both loops run, since a stalled loop has lost no socket. */
  private void checkMove(long moveNumber, int remainingCheckCount) {
    if (moveNumber != moveCount || localSocket != null || remoteHandler != null || closed) {
      return;
    }
    if (remainingCheckCount == 0) {
      close();
    } else {
      runAfterOtherLoop(
          MOVE_CHECK_INTERVAL_NS, () -> checkMove(moveNumber, remainingCheckCount - 1));
    }
  }

  /** Runs {@code task} once {@code otherLoop} has run for {@code delayNs} and passed its input. */
  private void runAfterOtherLoop(long delayNs, Runnable task) {
    EventLoop other = otherLoop;
    other.execute(() -> other.schedule(delayNs, () -> other.defer(() -> loop.execute(task))));
  }

  private void sendOutput() {
    if (remoteHandler != null && !closed) {
      output.sendBuffer(
          remoteHandler::executeWrites, remoteHandler.socket, OffloadableConnection::writeFrame);
    }
  }

  private void closeOffloaded(String reason) {
    if (closed) {
      return;
    }
    output.getEncoder().discardOpenFrame();
    sendOutput();
    closed = true;
    if (remoteHandler != null) {
      remoteHandler.socketLoop.execute(remoteHandler.socket::close);
    }
    loop.defer(() -> handler.onClose(this, reason));
  }

  private void finishMove(SocketHandler target) {
    if (closed) {
      target.socketLoop.execute(target.socket::close);
    } else if (target.isLocal()) {
      output.sendBuffer(Runnable::run, target.socket, OffloadableConnection::writeFrame);
      localSocket = target.socket;
    } else {
      remoteHandler = target;
      sendOutput();
    }
  }

  private static void writeFrame(Connection socket, ByteReader frame) {
    FramePipe.copyFrame(frame, socket.beginFrame());
    socket.endFrame();
  }

  private void deliverFrame(ByteReader frame) {
    try {
      if (!closed) {
        handler.onFrame(this, frame);
      }
    } catch (MalformedDataException exception) {
      closeOffloaded("malformed frame: " + exception.getMessage());
    }
  }

  /** Handles the socket for as long as it stays on one loop, which owns this object. */
  private final class SocketHandler implements ConnectionHandler {
    private final EventLoop socketLoop;
    private final Connection socket;
    private final FramePipe input = new FramePipe();
    private final DeferredTask inputTask;
    // What the socket had not accepted when the last buffer of output arrived.
    private volatile long queuedBytes;
    private boolean returned;

    SocketHandler(EventLoop socketLoop, Connection socket) {
      this.socketLoop = socketLoop;
      this.socket = socket;
      inputTask = new DeferredTask(socketLoop, this::sendInput);
    }

    @Override
    public void onOpen(Connection opened) {
      if (!isLocal()) {
        loop.execute(() -> finishMove(this));
      } else if (moveCount == 0) {
        handler.onOpen(OffloadableConnection.this);
      } else {
        finishMove(this);
      }
    }

    @Override
    public void onFrame(Connection source, ByteReader frame) {
      if (!isLocal()) {
        FramePipe.copyFrame(frame, input.getEncoder().beginFrame());
        input.getEncoder().endFrame();
        inputTask.requestRun();
      } else if (!closed) {
        handler.onFrame(OffloadableConnection.this, frame);
      }
    }

    @Override
    public void onClose(Connection source, String reason) {
      if (!isLocal()) {
        if (!returned) {
          sendInput();
          loop.execute(() -> closeOffloaded(reason));
        }
      } else if (socket.equals(localSocket)) {
        closed = true;
        handler.onClose(OffloadableConnection.this, reason);
      }
    }

    private boolean isLocal() {
      return socketLoop.equals(loop);
    }

    /** Thread-safe. */
    private void executeWrites(Runnable writes) {
      socketLoop.execute(
          () -> {
            long earlierBytes = socket.getQueuedBytes();
            writes.run();
            queuedBytes = earlierBytes;
          });
    }

    private void sendInput() {
      input.sendBuffer(loop, OffloadableConnection.this, (source, frame) -> deliverFrame(frame));
    }

    private void returnSocket() {
      // The owner gets these frames before the socket.
      sendInput();
      returned = socket.tryMoveToLoop(loop, moved -> new SocketHandler(loop, moved));
      if (!returned) {
        loop.execute(() -> finishMove(this));
      }
    }
  }
}
