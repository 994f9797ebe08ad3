package com.rivanne.transport.netty;

import com.rivanne.codec.ByteWriter;
import com.rivanne.transport.DeferredTask;
import com.rivanne.transport.FrameEncoder;
import com.rivanne.transport.SocketLease;
import io.netty.buffer.ByteBuf;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * The lease of a native socket. Its channel stays registered with the owner, which stops reading.
 * The borrower polls the same descriptor, and uses the same TLS engine past the pipeline.
 */
final class NettySocketLease extends SocketLease implements FlushTarget {
  private static final int MAX_SPARE_BUFFER_COUNT = 8;

  private final NettyEventLoop owner;
  private final NettyEventLoop borrower;
  private final NettyConnection connection;
  private final UnixChannel channel;
  private final Socket socket;
  private final SSLEngine engine;
  // Decrypted by the borrower, and not yet delivered.
  private final Queue<ByteWriter> input = new ConcurrentLinkedQueue<>();
  private final Queue<ByteWriter> spareBuffers = new ConcurrentLinkedQueue<>();
  private final Runnable inputTask = this::deliverInput;
  private volatile long unwrittenBytes;

  // Guarded by the monitor.
  private final Queue<ByteBuf> unwrittenCiphertext = new ArrayDeque<>();
  private @Nullable IOException failure;
  private boolean stopped;

  // Owned by the borrower.
  private final DeferredTask earlyFlush;
  private final OutputRate outputRate;
  private @Nullable IoRegistration registration;
  private boolean flushScheduled;

  NettySocketLease(
      NettyEventLoop owner,
      NettyEventLoop borrower,
      NettyConnection connection,
      UnixChannel channel,
      SSLEngine engine) {
    super(owner, borrower, connection);
    this.owner = owner;
    this.borrower = borrower;
    this.connection = connection;
    this.channel = channel;
    this.engine = engine;
    socket = (Socket) channel.fd();
    earlyFlush = new DeferredTask(borrower, this::flushOutput);
    outputRate = new OutputRate(owner.getTimeNs());
  }

  @Override
  public void runScheduledFlush() {
    flushScheduled = false;
    flushOutput();
  }

  @Override
  public void samplePath(WriteIntervalController controller, long nowNs) {
    runIfActive(() -> connection.samplePath(controller, nowNs));
  }

  @Override
  protected void watchSocket() {
    // On the loop's own thread, a registration completes at once.
    registration = borrower.getIoLoop().register(new SocketEvents()).getNow();
    if (registration == null) {
      stopBorrowing(null);
    } else {
      updateInterest();
    }
  }

  @Override
  protected void readSocket() {
    if (stopped) {
      return;
    }
    ByteWriter plaintext = Objects.requireNonNullElseGet(spareBuffers.poll(), ByteWriter::new);
    IOException readFailure = null;
    boolean open = false;
    try {
      open = readRecords(plaintext);
    } catch (IOException exception) {
      readFailure = exception;
    }
    if (plaintext.isEmpty()) {
      spareBuffers.add(plaintext);
    } else {
      input.add(plaintext);
      owner.execute(inputTask);
    }
    if (!open) {
      stopBorrowing(readFailure);
    }
  }

  @Override
  protected void requestFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      borrower.requestFlush(this, PeerKind.NODE, outputRate);
    }
    if (borrower.isThrottled() && getSubmittedBytes() >= NettyConnection.EARLY_FLUSH_BYTES) {
      earlyFlush.requestRun();
    }
  }

  @Override
  protected void writeSocket(FrameEncoder frames) {
    if (frames.getLength() == 0) {
      return;
    }
    long startNs = borrower.getTimeNs();
    DirectWriter writer = borrower.getDirectWriter();
    try {
      for (int offset = 0; offset < frames.getLength(); ) {
        offset =
            unwrittenCiphertext.isEmpty()
                ? writer.writePrefix(channel, engine, frames.getArray(), offset, frames.getLength())
                : writer.encryptPrefix(engine, frames.getArray(), offset, frames.getLength());
        keepCiphertext(writer.getUnwrittenCiphertext());
      }
    } catch (IOException exception) {
      stopBorrowing(exception);
    }
    outputRate.recordWrite(frames.getLength(), startNs);
    borrower.recordWrite(borrower.getTimeNs() - startNs, frames.getLength());
  }

  @Override
  protected long getUnwrittenBytes() {
    return unwrittenBytes;
  }

  @Override
  protected void restoreSocket() {
    borrower.execute(this::cancelRegistration);
    connection.resumeSocket(unwrittenCiphertext);
  }

  @Override
  protected void receiveInput() {
    deliverInput();
    if (failure == null) {
      connection.readSocket();
    } else {
      connection.onChannelFailure(failure);
    }
  }

  /** Returns false at the end of the input. */
  private boolean readRecords(ByteWriter plaintext) throws IOException {
    DirectReader reader = borrower.getDirectReader();
    int remainingReadCount = borrower.countReadSocket(PeerKind.NODE);
    int byteCount;
    do {
      byteCount = reader.readCiphertext(socket);
      if (byteCount > 0) {
        ByteBuffer records = reader.decryptRecords(engine);
        int offset = plaintext.reserveBytes(records.remaining());
        records.get(plaintext.getArray(), offset, records.remaining());
      }
    } while (byteCount == Sockets.READ_BYTES && --remainingReadCount > 0);
    return byteCount >= 0;
  }

  private void deliverInput() {
    for (ByteWriter bytes = input.poll(); bytes != null; bytes = input.poll()) {
      connection.receiveBytes(ByteBuffer.wrap(bytes.getArray(), 0, bytes.getLength()));
      if (spareBuffers.size() < MAX_SPARE_BUFFER_COUNT) {
        bytes.clear();
        spareBuffers.add(bytes);
      }
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the borrower writes unwrittenBytes.
  private void keepCiphertext(ByteBuffer ciphertext) {
    if (ciphertext.hasRemaining()) {
      unwrittenBytes += ciphertext.remaining();
      unwrittenCiphertext.add(
          channel.alloc().directBuffer(ciphertext.remaining()).writeBytes(ciphertext));
      if (unwrittenCiphertext.size() == 1) {
        updateInterest();
      }
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the borrower writes unwrittenBytes.
  private void writeKeptCiphertext() {
    try {
      while (!unwrittenCiphertext.isEmpty()) {
        ByteBuf bytes = unwrittenCiphertext.element();
        ByteBuffer view = bytes.nioBuffer();
        int byteCount = socket.send(view, view.position(), view.limit());
        unwrittenBytes -= byteCount;
        if (bytes.skipBytes(byteCount).isReadable()) {
          return;
        }
        unwrittenCiphertext.remove().release();
      }
      updateInterest();
    } catch (IOException exception) {
      stopBorrowing(exception);
    }
  }

  private void updateInterest() {
    if (registration != null) {
      registration.submit(
          unwrittenCiphertext.isEmpty()
              ? EpollIoOps.EPOLLIN
              : EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLOUT));
    }
  }

  /** Leaves the end of the input, or {@code cause}, to the owner. */
  private void stopBorrowing(@Nullable IOException cause) {
    stopped = true;
    failure = cause;
    cancelRegistration();
    owner.execute(this::reclaimSocket);
  }

  private void cancelRegistration() {
    if (registration != null) {
      registration.cancel();
      registration = null;
    }
  }

  /** The borrower's registration of the descriptor, which only the owner closes. */
  private final class SocketEvents implements EpollIoHandle {
    @Override
    public void handle(IoRegistration source, IoEvent event) {
      EpollIoOps ops = ((EpollIoEvent) event).ops();
      if (!ops.equals(EpollIoOps.EPOLLOUT)) {
        borrower.runTask(() -> runIfActive(NettySocketLease.this::readSocket));
      }
      if (ops.contains(EpollIoOps.EPOLLOUT)) {
        borrower.runTask(() -> runIfActive(NettySocketLease.this::writeKeptCiphertext));
      }
    }

    @Override
    public FileDescriptor fd() {
      return socket;
    }

    @Override
    public void close() {}
  }
}
