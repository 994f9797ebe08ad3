package com.rivanne.transport.netty;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.transport.Acceptor;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.DeferredTask;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.FrameDecoder;
import com.rivanne.transport.FrameEncoder;
import com.rivanne.transport.SocketLease;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Connection} over a Netty channel. Frames never enter the pipeline one by one: all frames
 * of an iteration leave as one buffer, and received frames are views of one array.
 */
final class NettyConnection implements Connection, FlushTarget, BufferBudget.Holder {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyConnection.class);

  // Writes of this size are few, so they need no turn. On a throttled loop, a turn can take 100 ms
  // to come, in which a busy session's output would fill.
  static final int EARLY_FLUSH_BYTES = 16 << 10;
  // Shorter than any client waits for a silent gateway. Busy connections skip the system call.
  private static final long STALE_INPUT_NS = TimeUnit.MILLISECONDS.toNanos(150);

  private final DeferredTask earlyFlush;
  private final NettyEventLoop loop;
  private final OutputRate outputRate;
  private final PeerKind peerKind;
  private final int peerNodeId;
  private final Queue<Runnable> tasksBeforeFlush = new ArrayDeque<>(1);

  // Null until an outbound connection has completed its handshake.
  @SuppressWarnings("NullAway.Init")
  private Channel channel;

  // Null while there is no unwritten frame.
  private @Nullable FrameEncoder encoder;
  private boolean flushScheduled;
  private boolean lowPriorityFlushScheduled;
  // Used only from an incomplete frame until a read ends with a whole one.
  private final FrameDecoder ownDecoder;
  private boolean hasIncompleteFrame;
  private @Nullable SSLEngine tlsEngine;
  private @Nullable PathSampler pathSampler;
  // Null if only the channel can read the socket.
  private @Nullable DirectInput directInput;
  // Set while another loop may use the socket, the TLS engine and pathSampler.
  private @Nullable SocketLease lease;
  private ConnectionHandler handler = (connection, frame) -> {};
  private State state = State.CONNECTING;
  // Not null while the dialer owns the channel.
  private @Nullable Runnable connectCanceller;
  private boolean readingEnabled = true;
  // Handed to the channel but not yet accepted by the socket.
  private long unwrittenBytes;
  // The buffer capacity that the loop's budget counts for this connection.
  private int budgetedBytes;
  private long lastReadTimeNs;

  NettyConnection(NettyEventLoop loop, PeerKind peerKind, int peerNodeId) {
    this.loop = loop;
    earlyFlush = new DeferredTask(loop, this::flushFrames);
    outputRate = new OutputRate(loop.getTimeNs());
    this.peerKind = peerKind;
    this.peerNodeId = peerNodeId;
    ownDecoder = peerKind.createDecoder();
  }

  @Override
  public int getPeerNodeId() {
    return peerNodeId;
  }

  @Override
  public String describeAddress() {
    return channel == null ? "" : Sockets.describeAddress(channel);
  }

  @Override
  public String describeCertificate() {
    return channel == null ? "" : Sockets.describeCertificate(channel);
  }

  @Override
  public ByteWriter beginFrame() {
    return getEncoder().beginFrame();
  }

  @Override
  public ByteWriter beginOrExtendFrame(long header) {
    return getEncoder().beginOrExtendFrame(header);
  }

  @Override
  public void endFrame() {
    completeFrame();
    scheduleFlush();
  }

  @Override
  public void failFrame(RuntimeException failure) {
    LOGGER.error(
        "Closing the connection of {}, for which a frame cannot be encoded",
        describeAddress(),
        failure);
    discardOpenFrame();
    closeWithReason(UNENCODABLE_FRAME + failure.getMessage());
  }

  @Override
  public void endLowPriorityFrame() {
    completeFrame();
    if (!flushScheduled && !lowPriorityFlushScheduled) {
      lowPriorityFlushScheduled = true;
      loop.requestLowPriorityFlush(this);
    }
  }

  @Override
  public long getQueuedBytes() {
    return (encoder == null ? 0 : encoder.getLength()) + unwrittenBytes;
  }

  @Override
  public boolean isClosed() {
    return state == State.CLOSED;
  }

  @Override
  public void setReadingEnabled(boolean enabled) {
    readingEnabled = enabled;
    if (state == State.OPEN) {
      channel.config().setAutoRead(enabled);
    }
  }

  @Override
  public void close() {
    revokeLease();
    flushFrames();
    closeWithReason(CLOSED_LOCALLY);
  }

  @Override
  public void abort() {
    if (state == State.OPEN) {
      markClosed("aborted locally");
      Sockets.resetChannel(channel);
    } else {
      close();
    }
  }

  @Override
  public boolean tryMoveToLoop(EventLoop target, Acceptor acceptor) {
    flushFrames();
    if (state != State.OPEN || unwrittenBytes > 0 || !channel.isActive()) {
      return false;
    }
    markClosed("moved to another event loop");
    channel.pipeline().remove(ChannelEvents.class);
    new LoopAcceptor((NettyEventLoop) target, acceptor)
        .adoptOpenChannel(channel, peerKind, peerNodeId, ownDecoder.getBuffer().toByteArray());
    return true;
  }

  @Override
  public @Nullable SocketLease tryLendSocket(EventLoop borrower) {
    flushFrames();
    if (state != State.OPEN
        || directInput == null
        || !channel.isActive()
        || !DirectWriter.canWrite(channel)) {
      return null;
    }
    setReadingEnabled(false);
    lease =
        new NettySocketLease(
            loop, (NettyEventLoop) borrower, this, (UnixChannel) channel, directInput.engine);
    return lease;
  }

  /** Ends the lease, whose borrower has left {@code unwrittenCiphertext}. */
  void resumeSocket(Queue<ByteBuf> unwrittenCiphertext) {
    lease = null;
    setReadingEnabled(true);
    while (!unwrittenCiphertext.isEmpty()) {
      queueCiphertext(unwrittenCiphertext.remove());
    }
  }

  void readSocket() {
    Objects.requireNonNull(directInput).tryRead();
  }

  void setHandler(ConnectionHandler newHandler) {
    handler = newHandler;
  }

  /**
   * Until {@link #completeConnect}, closing runs {@code canceller} and leaves the channel alone.
   */
  void setConnectCanceller(Runnable canceller) {
    connectCanceller = canceller;
  }

  /** {@code connectedChannel} must be registered with the loop. */
  void setChannel(Channel connectedChannel) {
    channel = connectedChannel;
  }

  /** Starts to exchange frames, once the handshake on the channel has succeeded. */
  void completeConnect() {
    connectCanceller = null;
    if (state == State.CLOSED) {
      Sockets.closeChannel(channel);
    } else if (!channel.isActive()) {
      closeWithReason("closed by peer");
    }
    if (state == State.CONNECTING) {
      state = State.OPEN;
      tlsEngine = channel.pipeline().get(SslHandler.class).engine();
      lastReadTimeNs = loop.getTimeNs();
      pathSampler = PathSampler.create(channel, peerKind, lastReadTimeNs);
      channel.pipeline().addLast(new ChannelEvents());
      if (channel instanceof UnixChannel unixChannel && DirectReader.supportsEngine(tlsEngine)) {
        directInput = new DirectInput((Socket) unixChannel.fd(), tlsEngine);
        loop.getReadInterceptor().setReader(channel, directInput);
      }
      setReadingEnabled(readingEnabled);
      scheduleFlush();
      loop.runTask(() -> handler.onOpen(this));
    }
  }

  @Override
  public int trimBuffers() {
    ownDecoder.trimBuffer();
    budgetedBytes = getRetainedBytes();
    return budgetedBytes;
  }

  @Override
  public void closeWithReason(String reason) {
    if (state != State.CLOSED) {
      markClosed(reason);
      if (connectCanceller != null) {
        connectCanceller.run();
      } else if (channel != null) {
        Sockets.closeChannel(channel);
      }
    }
  }

  void addTaskBeforeFlush(Runnable task) {
    scheduleFlush();
    tasksBeforeFlush.add(task);
  }

  void runLowPriorityFlush() {
    lowPriorityFlushScheduled = false;
    if (encoder != null) {
      scheduleFlush();
    }
  }

  @Override
  public void runScheduledFlush() {
    while (!tasksBeforeFlush.isEmpty()) {
      loop.runTaskInStep(tasksBeforeFlush.remove());
    }
    flushScheduled = false;
    flushFrames();
  }

  @Override
  public void samplePath(WriteIntervalController controller, long nowNs) {
    if (pathSampler != null && state == State.OPEN) {
      pathSampler.sampleIfDue(controller, nowNs);
    }
  }

  private void revokeLease() {
    if (lease != null) {
      lease.revoke();
    }
  }

  private void markClosed(String reason) {
    state = State.CLOSED;
    revokeLease();
    loop.getClientBuffers().removeHolder(this);
    loop.defer(
        () -> {
          // The handler may keep this connection, whose buffer no budget counts any more.
          ownDecoder.clear();
          ownDecoder.trimBuffer();
          handler.onClose(this, reason);
        });
  }

  private void completeFrame() {
    if (encoder == null) {
      throw new IllegalStateException("endFrame was called without beginFrame");
    }
    FrameEncoder frames = encoder;
    frames.endFrame(this);
    if (state == State.CLOSED) {
      frames.clear();
    } else if (frames.getLength() >= EARLY_FLUSH_BYTES
        && (peerKind == PeerKind.CLIENT || loop.isThrottled())) {
      earlyFlush.requestRun();
    }
  }

  private FrameEncoder getEncoder() {
    if (encoder == null) {
      encoder = loop.getEncoders().acquireEncoder();
    }
    return encoder;
  }

  private void scheduleFlush() {
    if (!flushScheduled) {
      loop.requestFlush(this, peerKind, outputRate);
      flushScheduled = true;
    }
  }

  private void discardOpenFrame() {
    if (encoder != null) {
      encoder.discardOpenFrame();
    }
  }

  @Override
  public void flushFrames() {
    FrameEncoder frames = encoder;
    if (frames == null || state == State.CONNECTING) {
      return;
    }
    encoder = null;
    if (state == State.OPEN && tlsEngine != null) {
      long startNs = loop.getTimeNs();
      writeFrames(tlsEngine, frames.getArray(), frames.getLength());
      outputRate.recordWrite(frames.getLength(), startNs);
      loop.recordWrite(loop.getTimeNs() - startNs, frames.getLength());
    }
    loop.getEncoders().releaseEncoder(frames);
  }

  private void writeFrames(SSLEngine engine, byte[] frames, int byteCount) {
    try {
      int offset = writeDirectly(engine, frames, byteCount);
      int restBytes = byteCount - offset;
      if (restBytes > 0) {
        queueWrite(
            channel, channel.alloc().ioBuffer(restBytes).writeBytes(frames, offset, restBytes));
      }
    } catch (IOException exception) {
      onChannelFailure(exception);
    }
  }

  /** Writes until the socket is full, and returns the number of bytes consumed. */
  private int writeDirectly(SSLEngine engine, byte[] frames, int byteCount) throws IOException {
    DirectWriter writer = loop.getDirectWriter();
    int offset = 0;
    while (offset < byteCount && unwrittenBytes == 0 && DirectWriter.canWrite(channel)) {
      offset = writer.writePrefix(channel, engine, frames, offset, byteCount);
      ByteBuffer ciphertext = writer.getUnwrittenCiphertext();
      if (ciphertext.hasRemaining()) {
        queueCiphertext(channel.alloc().ioBuffer(ciphertext.remaining()).writeBytes(ciphertext));
      }
    }
    return offset;
  }

  private void queueCiphertext(ByteBuf ciphertext) {
    // A write on the TLS handler's context skips that handler.
    queueWrite(channel.pipeline().context(SslHandler.class), ciphertext);
  }

  private void queueWrite(ChannelOutboundInvoker destination, ByteBuf bytes) {
    int byteCount = bytes.readableBytes();
    unwrittenBytes += byteCount;
    destination
        .writeAndFlush(bytes)
        .addListener(
            write -> {
              unwrittenBytes -= byteCount;
              if (!write.isSuccess()) {
                onChannelFailure(write.cause());
              }
            });
  }

  int getRetainedBytes() {
    return ownDecoder.getBuffer().getArray().length;
  }

  /** Reports grown buffers. Call only while no connection of the loop is delivering a frame. */
  private void updateBudget() {
    if (peerKind == PeerKind.CLIENT && state == State.OPEN && getRetainedBytes() > budgetedBytes) {
      budgetedBytes = getRetainedBytes();
      loop.getClientBuffers().setHeldBytes(this, budgetedBytes);
    }
  }

  void onChannelFailure(Throwable failure) {
    if (failure instanceof Error) {
      loop.reportFailure(failure);
    }
    closeWithReason(Sockets.describeFailure(failure));
  }

  private void deliverFrames(ByteBuffer received) {
    FrameDecoder decoder = hasIncompleteFrame ? ownDecoder : loop.takeSharedDecoder(peerKind);
    ByteWriter buffer = decoder.getBuffer();
    int byteCount = received.remaining();
    // Otherwise the rare varint at the end of the array deoptimizes the handler.
    buffer.ensureWritable(byteCount + Long.BYTES);
    int offset = buffer.reserveBytes(byteCount);
    received.get(buffer.getArray(), offset, byteCount);
    while (state == State.OPEN) {
      ByteReader frame = decoder.pollFrame();
      if (frame == null) {
        break;
      }
      handler.onFrame(this, frame);
    }
    if (state == State.OPEN && (hasIncompleteFrame || !decoder.getBuffer().isEmpty())) {
      if (!hasIncompleteFrame) {
        ownDecoder.getBuffer().writeBytes(decoder.getBuffer());
      }
      hasIncompleteFrame = !ownDecoder.getBuffer().isEmpty();
      updateBudget();
    }
  }

  void receiveBytes(ByteBuffer received) {
    try {
      loop.beginStep(handler);
      if (peerKind == PeerKind.CLIENT) {
        closeIfAborted();
      }
      if (state == State.OPEN) {
        deliverFrames(received);
      }
    } catch (MalformedDataException exception) {
      // A client must not be able to fill the log.
      if (peerKind != PeerKind.CLIENT) {
        LOGGER.warn("Malformed frame from {}", channel.remoteAddress(), exception);
      }
      discardOpenFrame();
      revokeLease();
      flushFrames();
      closeWithReason("malformed frame: " + exception.getMessage());
    } catch (Throwable failure) {
      loop.reportFailure(failure);
      discardOpenFrame();
      closeWithReason("frame handler failed: " + failure);
    }
  }

  /** Linux delivers the bytes that preceded a reset, however long this process was paused. */
  private void closeIfAborted() {
    long nowNs = loop.getStepTimeNs();
    if (nowNs - lastReadTimeNs > STALE_INPUT_NS && Sockets.isAbandoned(channel, STALE_INPUT_NS)) {
      closeWithReason("aborted by peer");
    }
    lastReadTimeNs = nowNs;
  }

  private final class DirectInput implements ReadInterceptor.Reader {
    private final Socket socket;
    private final SSLEngine engine;

    DirectInput(Socket socket, SSLEngine engine) {
      this.socket = socket;
      this.engine = engine;
    }

    @Override
    public boolean tryRead() {
      if (!canRead()) {
        return false;
      }
      DirectReader reader = loop.getDirectReader();
      int remainingReadCount = loop.countReadSocket(peerKind);
      try {
        int byteCount;
        do {
          byteCount = reader.readCiphertext(socket);
          if (byteCount > 0) {
            receiveBytes(reader.decryptRecords(engine));
          }
        } while (byteCount == Sockets.READ_BYTES && --remainingReadCount > 0 && canRead());
        // The channel handles the end of the input.
        return byteCount >= 0;
      } catch (Throwable failure) {
        onChannelFailure(failure);
        return true;
      }
    }

    @Override
    public void beforeChannelAccess() {
      if (lease != null) {
        loop.runTask(lease::reclaimSocket);
      }
    }

    private boolean canRead() {
      return state == State.OPEN && readingEnabled && socket.isOpen();
    }
  }

  private final class ChannelEvents extends ChannelInboundHandlerAdapter {
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      MaxMessagesRecvByteBufAllocator allocator = channel.config().getRecvByteBufAllocator();
      allocator.maxMessagesPerRead(loop.countReadSocket(peerKind));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf received = (ByteBuf) message;
      try {
        receiveBytes(received.nioBuffer());
      } finally {
        received.release();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      closeWithReason("closed by peer");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      onChannelFailure(cause);
    }
  }

  private enum State {
    CONNECTING,
    OPEN,
    CLOSED
  }
}
