package com.rivanne.transport;

import com.rivanne.codec.ByteWriter;
import java.util.concurrent.TimeUnit;

/**
 * Lets another event loop, the <i>borrower</i>, read, write and encrypt for a connection. The
 * connection stays with its <i>owner</i>, which can revoke the lease without the borrower's help,
 * and does so if the borrower leaves a probe unanswered for 25 ms.
 *
 * <p>The borrower uses the socket only while it holds this object's monitor, for one read or write.
 * The owner takes the monitor only to revoke. Unless stated otherwise, methods run on the owner.
 */
public abstract class SocketLease {
  private static final long PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final int RETAINED_CAPACITY_BYTES = 1 << 20;

  private final EventLoop owner;
  private final EventLoop borrower;
  private final Connection socket;
  private final FramePipe output = new FramePipe();
  private final DeferredTask outputTask;
  private final BorrowerOutput borrowerOutput = new BorrowerOutput();
  private final Runnable flushRequest = this::requestFlush;
  // Written by the owner under the monitor.
  private boolean revoked;
  private boolean expired;
  private long sentProbeCount;
  private long answeredProbeCount;
  // The value of sentProbeCount when checkReadProgress last returned true.
  private long checkedProbeCount;

  /** {@code socket} must have no queued frame, and must not be read or written until revocation. */
  protected SocketLease(EventLoop owner, EventLoop borrower, Connection socket) {
    this.owner = owner;
    this.borrower = borrower;
    this.socket = socket;
    outputTask = new DeferredTask(owner, this::submitOutput);
  }

  /** Runs on the borrower under the monitor, before any other call there. */
  protected abstract void watchSocket();

  /** Runs on the borrower under the monitor. Passes what has arrived to a task of the owner. */
  protected abstract void readSocket();

  /** Runs on the borrower, which must later call {@link #flushOutput}. */
  protected abstract void requestFlush();

  /** Runs on the borrower under the monitor. Keeps what the socket does not accept. */
  protected abstract void writeSocket(FrameEncoder frames);

  /** Returns the bytes that {@link #writeSocket} has kept. */
  protected abstract long getUnwrittenBytes();

  /** Runs after the borrower's last access. Hands the socket and the kept bytes to the owner. */
  protected abstract void restoreSocket();

  /** Delivers what the borrower has read, and then reads the socket. */
  protected abstract void receiveInput();

  /** Any thread may call it under the monitor. */
  public final boolean isRevoked() {
    return revoked;
  }

  /** Lets the connection be read and written directly again. Delivers no frame. Idempotent. */
  public final void revoke() {
    if (revoked) {
      return;
    }
    synchronized (this) {
      revoked = true;
    }
    restoreSocket();
    output.getEncoder().discardOpenFrame();
    output.submitBuffer();
    output.writeBuffers(socket);
  }

  /** Revokes, and delivers the input. Must not be called while a frame is delivered. */
  public final void reclaimSocket() {
    if (!revoked) {
      revoke();
      receiveInput();
    }
  }

  /** Runs {@code task} under the monitor, unless the lease is revoked. Call on the borrower. */
  protected final synchronized void runIfActive(Runnable task) {
    if (!revoked) {
      task.run();
    }
  }

  /** Encodes and writes the submitted output. Call on the borrower. */
  protected final synchronized void flushOutput() {
    if (!revoked) {
      output.writeBuffers(borrowerOutput);
      writeSocket(borrowerOutput.frames);
      borrowerOutput.frames.clear();
    }
  }

  /** Returns the size of the output that the borrower has not encoded. Thread-safe. */
  protected final long getSubmittedBytes() {
    return output.getSubmittedBytes();
  }

  final void start() {
    borrower.execute(() -> runIfActive(this::watchSocket));
    sendProbe();
  }

  /** Returns whether the lease has expired, and the borrower has not run since. */
  final boolean isBorrowerStalled() {
    return expired && answeredProbeCount < sentProbeCount;
  }

  /** See {@link OffloadableConnection#checkReadProgress}. */
  final boolean checkReadProgress() {
    if (answeredProbeCount <= checkedProbeCount) {
      return false;
    }
    checkedProbeCount = sentProbeCount;
    return true;
  }

  /** Returns the output of this iteration, which leaves at its end. */
  final FramePipe getOutput() {
    outputTask.requestRun();
    return output;
  }

  final long getQueuedBytes() {
    return output.getQueuedBytes() + getUnwrittenBytes();
  }

  private void submitOutput() {
    if (output.submitBuffer()) {
      borrower.execute(flushRequest);
    }
  }

  /** The answer follows all input that had arrived when the probe was sent. */
  private void sendProbe() {
    sentProbeCount++;
    borrower.execute(
        () -> {
          runIfActive(this::readSocket);
          owner.execute(() -> answeredProbeCount++);
        });
    owner.schedule(PROBE_INTERVAL_NS, this::checkProbe);
  }

  private void checkProbe() {
    if (revoked) {
      return;
    }
    if (answeredProbeCount == sentProbeCount) {
      sendProbe();
    } else {
      expired = true;
      reclaimSocket();
    }
  }

  /** Collects the frames of one write on the borrower. */
  private final class BorrowerOutput implements Connection {
    private final FrameEncoder frames = new FrameEncoder(RETAINED_CAPACITY_BYTES);

    @Override
    public int getPeerNodeId() {
      return socket.getPeerNodeId();
    }

    @Override
    public ByteWriter beginFrame() {
      return frames.beginFrame();
    }

    @Override
    public void endFrame() {
      frames.endFrame(this);
    }

    @Override
    public void failFrame(RuntimeException failure) {
      frames.discardOpenFrame();
      owner.execute(() -> socket.failFrame(failure));
    }

    @Override
    public long getQueuedBytes() {
      return frames.getLength() + getUnwrittenBytes();
    }

    @Override
    public void setReadingEnabled(boolean enabled) {
      throw new UnsupportedOperationException("a leased socket is always read");
    }

    @Override
    public void close() {
      owner.execute(socket::close);
    }
  }
}
