package com.rivanne.testkit;

import static com.rivanne.transport.FrameEncoder.HEADER_BYTES;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.testkit.SimulatedNetwork.Route;
import com.rivanne.transport.Acceptor;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.FrameEncoder;
import com.rivanne.transport.SocketLease;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One end of a simulated connection. */
final class SimulatedConnection implements Connection {
  private static final long CONNECT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);
  private static final long KEEPALIVE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);
  // The chance that a frame arrives later than the previous frame of the same write.
  private static final double SPLIT_PROBABILITY = 0.125;
  // Overwrites a delivered frame, to expose a handler that keeps a reference to its bytes.
  private static final byte POISON = (byte) 0xDB;

  private final Simulator simulator;
  private final SimulatedEventLoop loop;
  private final int peerNodeId;
  private final SimulatedPipe output;
  private final SimulatedPipe input;
  private final FrameEncoder encoder = new FrameEncoder(MAX_FRAME_BYTES);
  private final ByteReader reader = new ByteReader();
  private ConnectionHandler handler = (_, _) -> {};
  private State state = State.CONNECTING;
  private boolean readingEnabled = true;
  private boolean endSent;
  private @Nullable Lease lease;

  private SimulatedConnection(
      Simulator simulator,
      SimulatedEventLoop loop,
      int peerNodeId,
      SimulatedPipe toPeer,
      SimulatedPipe fromPeer) {
    this.simulator = simulator;
    this.loop = loop;
    this.peerNodeId = peerNodeId;
    output = toPeer;
    input = fromPeer;
    input.setArrivalListener(this::onArrival);
    loop.getHost().addConnection(this);
  }

  static Connection dial(
      Simulator simulator, SimulatedEventLoop loop, Endpoint endpoint, ConnectionHandler handler) {
    Route route = simulator.getNetwork().findRoute(loop.getHost().getHostId(), endpoint);
    int serviceId =
        endpoint instanceof Endpoint.Service target
            ? target.serviceId()
            : SimulatedNetwork.NO_SERVICE;
    SimulatedConnection connection =
        new SimulatedConnection(
            simulator,
            loop,
            endpoint instanceof Endpoint.Service service ? service.nodeId() : NO_NODE,
            new SimulatedPipe(simulator, route, serviceId),
            new SimulatedPipe(simulator, route.reverse(), serviceId));
    connection.handler = handler;
    connection.sendPacket(route, () -> connection.requestAccept(endpoint));
    loop.schedule(CONNECT_TIMEOUT_NS, () -> connection.failConnect("connection timed out"));
    return connection;
  }

  @Override
  public int getPeerNodeId() {
    return peerNodeId;
  }

  @Override
  public ByteWriter beginFrame() {
    return prepareEncoder().beginFrame();
  }

  @Override
  public ByteWriter beginOrExtendFrame(long header) {
    return prepareEncoder().beginOrExtendFrame(header);
  }

  private FrameEncoder prepareEncoder() {
    loop.getHost().checkLoopOwner(loop);
    if (encoder.getLength() == 0) {
      loop.requestFlush(this);
    }
    return encoder;
  }

  @Override
  public void endFrame() {
    encoder.endFrame();
    if (state == State.CLOSED) {
      encoder.clear();
    }
  }

  @Override
  public long getQueuedBytes() {
    return encoder.getLength() + output.getQueuedBytes();
  }

  @Override
  public void setReadingEnabled(boolean enabled) {
    if (enabled && !readingEnabled) {
      loop.execute(this::deliverFrames);
    }
    readingEnabled = enabled;
  }

  @Override
  public void close() {
    closeWithReason(CLOSED_LOCALLY);
  }

  @Override
  public boolean tryMoveToLoop(EventLoop target, Acceptor acceptor) {
    flushFrames();
    if (state != State.OPEN || getQueuedBytes() > 0) {
      return false;
    }
    markClosed();
    loop.execute(() -> handler.onClose(this, "moved to another event loop"));
    SimulatedConnection successor =
        new SimulatedConnection(simulator, (SimulatedEventLoop) target, peerNodeId, output, input);
    target.execute(
        () -> {
          if (successor.state == State.CONNECTING) {
            successor.handler = acceptor.accept(successor);
            successor.completeConnect();
          }
        });
    return true;
  }

  @Override
  public @Nullable SocketLease tryLendSocket(EventLoop borrower) {
    flushFrames();
    if (state != State.OPEN || getQueuedBytes() > 0) {
      return null;
    }
    lease = new Lease(borrower);
    return lease;
  }

  Route getRoute() {
    return output.getRoute();
  }

  void closeWithReason(String reason) {
    if (state != State.CLOSED) {
      if (lease != null) {
        lease.revoke();
      }
      flushFrames();
      markClosed();
      output.dropLastFrames(0);
      sendEnd();
      loop.execute(() -> handler.onClose(this, reason));
    }
  }

  /** Handles the end of the owning process. */
  void onProcessExit() {
    markClosed();
    output.dropLastFrames(loop.getRandom().nextInt(output.getFrameCountInTransit() + 1));
    if (loop.getHost().isPowered()) {
      sendEnd();
    } else {
      // The peer finds out when one of its packets reaches the restarted host, or by keepalive.
      input.setArrivalListener(this::sendEnd);
      simulator.schedule(KEEPALIVE_TIMEOUT_NS, this::sendEnd);
    }
  }

  @Override
  public void flushFrames() {
    if (state == State.OPEN) {
      sendFrames(encoder);
      encoder.clear();
    }
  }

  private void sendFrames(FrameEncoder source) {
    byte[] frames = source.getArray();
    long delayNs = 0;
    int offset = 0;
    while (offset < source.getLength()) {
      if (offset == 0 || loop.getRandom().nextDouble() < SPLIT_PROBABILITY) {
        delayNs = simulator.getNetwork().drawDelayNs();
      }
      int endOffset = offset + HEADER_BYTES + LittleEndian.getInt(frames, offset);
      output.sendFrame(Arrays.copyOfRange(frames, offset, endOffset), delayNs);
      offset = endOffset;
    }
  }

  /** Runs when the connection request reaches the target host. */
  private void requestAccept(Endpoint endpoint) {
    if (state == State.CLOSED) {
      return;
    }
    SimulatedHost target = simulator.getNetwork().findHost(getRoute().to());
    SimulatedHost.Listener listener =
        target != null && target.isAlive() ? target.findListener(endpoint) : null;
    if (listener == null) {
      sendPacket(input.getRoute(), () -> failConnect("connection refused"));
      return;
    }
    int nodeId = endpoint instanceof Endpoint.Service ? loop.getHost().getNodeId() : NO_NODE;
    SimulatedConnection accepted =
        new SimulatedConnection(simulator, listener.loop(), nodeId, input, output);
    accepted.loop.execute(
        () -> {
          if (accepted.state == State.CONNECTING) {
            sendPacket(input.getRoute(), () -> loop.execute(this::completeConnect));
            accepted.handler = listener.acceptor().accept(accepted);
            accepted.completeConnect();
          }
        });
  }

  private void completeConnect() {
    if (state == State.CONNECTING) {
      state = State.OPEN;
      loop.requestFlush(this);
      handler.onOpen(this);
      deliverFrames();
    }
  }

  private void failConnect(String reason) {
    if (state == State.CONNECTING) {
      closeWithReason(reason);
    }
  }

  private void onArrival() {
    if (lease == null) {
      loop.execute(this::deliverFrames);
    } else {
      lease.scheduleRead();
    }
  }

  private void deliverFrames() {
    if (lease != null) {
      return;
    }
    while (state == State.OPEN && readingEnabled) {
      byte[] frame = input.pollFrame();
      if (frame == null) {
        break;
      }
      deliverFrame(frame);
    }
    if (input.isAtEnd()) {
      closeWithReason("closed by peer");
    }
  }

  private void deliverFrame(byte[] frame) {
    try {
      handler.onFrame(this, reader.wrap(frame, HEADER_BYTES, frame.length - HEADER_BYTES));
    } catch (MalformedDataException exception) {
      encoder.discardOpenFrame();
      closeWithReason("malformed frame: " + exception.getMessage());
    }
    Arrays.fill(frame, POISON);
  }

  private void sendPacket(Route route, Runnable delivery) {
    simulator.getNetwork().sendPacket(route, simulator.getNetwork().drawDelayNs(), delivery);
  }

  private void markClosed() {
    state = State.CLOSED;
    loop.getHost().removeConnection(this);
  }

  private void sendEnd() {
    if (!endSent) {
      endSent = true;
      output.sendEnd();
    }
  }

  private final class Lease extends SocketLease {
    private final EventLoop borrower;
    private final Queue<byte[]> readFrames = new ArrayDeque<>();

    Lease(EventLoop borrower) {
      super(loop, borrower, SimulatedConnection.this);
      this.borrower = borrower;
    }

    void scheduleRead() {
      borrower.execute(() -> runIfActive(this::readSocket));
    }

    @Override
    protected void watchSocket() {
      readSocket();
    }

    @Override
    protected void readSocket() {
      for (byte[] frame = input.pollFrame(); frame != null; frame = input.pollFrame()) {
        readFrames.add(frame);
      }
      loop.execute(input.isAtEnd() ? this::reclaimSocket : this::deliverReadFrames);
    }

    @Override
    protected void requestFlush() {
      borrower.defer(this::flushOutput);
    }

    @Override
    protected void writeSocket(FrameEncoder frames) {
      sendFrames(frames);
    }

    @Override
    protected long getUnwrittenBytes() {
      return output.getQueuedBytes();
    }

    @Override
    protected void restoreSocket() {
      lease = null;
    }

    @Override
    protected void receiveInput() {
      deliverReadFrames();
      deliverFrames();
    }

    private void deliverReadFrames() {
      while (state == State.OPEN && !readFrames.isEmpty()) {
        deliverFrame(readFrames.remove());
      }
    }
  }

  private enum State {
    CONNECTING,
    OPEN,
    CLOSED
  }
}
