package com.rivanne.transport.netty;

import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.FrameDecoder;
import com.rivanne.transport.Host;
import com.rivanne.transport.IntervalBatcher;
import com.rivanne.transport.LoopStatistics;
import com.rivanne.transport.PacedQueue;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An {@link EventLoop} on one Netty thread, which polls or sleeps while it has no work. */
final class NettyEventLoop implements EventLoop {
  static final int MAX_CLIENT_BUFFER_BYTES = 64 << 20;
  private static final int MIN_LOW_PRIORITY_FLUSHES_PER_MS = 4;
  private static final int MAX_LOW_PRIORITY_DELAY_MS = 50;
  private static final int SOCKETS_PER_EXTRA_READ = 2;
  private static final int MAX_EXTRA_READS = 128;

  private final BufferBudget clientBuffers = new BufferBudget(MAX_CLIENT_BUFFER_BYTES);
  private final Dialer dialer;
  private final Consumer<Throwable> failureHandler;
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private final Queue<Runnable> tasksAfterWrites = new ArrayDeque<>();
  private final FlushScheduler<FlushTarget> unflushedConnections = new FlushScheduler<>();
  private final PacedQueue<NettyConnection> lowPriorityConnections =
      new PacedQueue<>(
          this,
          new ArrayDeque<>(),
          MIN_LOW_PRIORITY_FLUSHES_PER_MS,
          MAX_LOW_PRIORITY_DELAY_MS,
          NettyConnection::runLowPriorityFlush);
  private final IntervalBatcher streamBatcher = new IntervalBatcher(this);
  private final ReadInterceptor readInterceptor = new ReadInterceptor();
  private final DirectReader directReader = new DirectReader();
  private final DirectWriter directWriter = new DirectWriter();
  private final Map<PeerKind, FrameDecoder> sharedDecoders = new EnumMap<>(PeerKind.class);
  // Netty drains its queue before it polls sockets again, so a task that resubmits itself would
  // starve them. Tasks from this thread therefore wait here until the iteration has ended.
  private final Queue<Runnable> nextIterationTasks = new ArrayDeque<>();
  private final IoEventLoop ioLoop;
  private final EncoderPool encoders = new EncoderPool();
  private final PollingPolicy pollingPolicy = new PollingPolicy();
  private final IterationProfiler profiler = new IterationProfiler(System.nanoTime());
  private final WriteIntervalController writeIntervalController;
  private final boolean coalescesTimers = Host.isProcessOversubscribed();
  private @Nullable TimerCoalescer timerCoalescer;
  private boolean polling;
  // Keeps Netty from blocking in the next iteration.
  private boolean workPending;
  private long lastFlushNs = System.nanoTime();
  private long lastWakeNs = lastFlushNs;
  private int readSocketCount;
  private int previousReadSocketCount;

  NettyEventLoop(
      String threadName, int loopCount, Dialer dialer, Consumer<Throwable> failureHandler) {
    writeIntervalController =
        new WriteIntervalController(
            dialer.getPathStatistics(),
            loopCount,
            Runtime.getRuntime().availableProcessors(),
            lastFlushNs);
    this.dialer = dialer;
    this.failureHandler = failureHandler;
    ThreadFactory threadFactory =
        body -> {
          Thread thread = new FastThreadLocalThread(body, threadName);
          thread.setDaemon(true);
          return thread;
        };
    IoHandlerFactory handlerFactory = readInterceptor.wrapFactory(Sockets.createIoHandlerFactory());
    ioLoop =
        new SingleThreadIoEventLoop(null, threadFactory, handlerFactory) {
          @Override
          protected void afterRunningAllTasks() {
            super.afterRunningAllTasks();
            finishIteration();
          }

          @Override
          protected boolean hasTasks() {
            return super.hasTasks() || (workPending && !isShuttingDown());
          }
        };
  }

  @Override
  public long getTimeNs() {
    return System.nanoTime();
  }

  @Override
  public long getStepTimeNs() {
    return profiler.hasSteps() ? profiler.getStepStartNs() : getTimeNs();
  }

  @Override
  public long getWallTimeUs() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  @Override
  public RandomGenerator getSecureRandom() {
    return new SecureRandom();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    if (ioLoop.inEventLoop()) {
      nextIterationTasks.add(task);
    } else {
      submitTask(task);
    }
  }

  @Override
  public void defer(Runnable task) {
    requireLoopThread();
    deferredTasks.add(task);
  }

  @Override
  public void deferUntilWrite(@Nullable Connection connection, Runnable task) {
    if (connection instanceof NettyConnection nettyConnection) {
      nettyConnection.addTaskBeforeFlush(task);
    } else if (connection instanceof LinkStream) {
      // A stream is flushed in every iteration, which would make batches of single requests.
      streamBatcher.addTask(task, writeIntervalController.getRoundTripNs());
    } else {
      defer(task);
    }
  }

  @Override
  public void deferUntilAfterWrites(Runnable task) {
    requireLoopThread();
    tasksAfterWrites.add(task);
  }

  @Override
  public Timer schedule(long delayNs, Runnable task) {
    Future<?> future = ioLoop.schedule(() -> runTask(task), delayNs, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public Timer scheduleRepeating(long delayNs, Runnable task) {
    if (!coalescesTimers || !TimerCoalescer.canCoalesce(delayNs) || !ioLoop.inEventLoop()) {
      return startRepeatingTimer(delayNs, task);
    }
    if (timerCoalescer == null) {
      timerCoalescer = new TimerCoalescer();
      startRepeatingTimer(TimerCoalescer.PERIOD_NS, timerCoalescer::runDueTasks);
    }
    return timerCoalescer.addTask(delayNs, () -> runTask(task));
  }

  private Timer startRepeatingTimer(long delayNs, Runnable task) {
    Future<?> future =
        ioLoop.scheduleWithFixedDelay(() -> runTask(task), delayNs, delayNs, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public Connection connect(Endpoint endpoint, ConnectionHandler handler) {
    requireLoopThread();
    return dialer.dial(this, endpoint, handler);
  }

  @Override
  public void reserveCpu() {
    requireLoopThread();
    pollingPolicy.reserveCpu(getTimeNs());
  }

  @Override
  public LoopStatistics getStatistics() {
    requireLoopThread();
    return profiler.getStatistics();
  }

  /** Attributes the time from now on to {@code source}. */
  void beginStep(Object source) {
    profiler.beginStep(source, getTimeNs());
  }

  IoEventLoop getIoLoop() {
    return ioLoop;
  }

  BufferBudget getClientBuffers() {
    return clientBuffers;
  }

  /**
   * Counts a socket as read, and returns its limit of reads in an iteration. A busy peer gets more
   * when many sockets lengthen the iterations, or it would starve.
   */
  int countReadSocket(PeerKind peerKind) {
    readSocketCount++;
    pollingPolicy.countRead();
    return peerKind.getMaxReadsPerIteration()
        + Math.min(previousReadSocketCount / SOCKETS_PER_EXTRA_READ, MAX_EXTRA_READS);
  }

  EncoderPool getEncoders() {
    return encoders;
  }

  ReadInterceptor getReadInterceptor() {
    return readInterceptor;
  }

  DirectReader getDirectReader() {
    return directReader;
  }

  DirectWriter getDirectWriter() {
    return directWriter;
  }

  /** Returns an empty decoder, which stays in the CPU cache because connections use it in turn. */
  FrameDecoder takeSharedDecoder(PeerKind peerKind) {
    FrameDecoder decoder = sharedDecoders.computeIfAbsent(peerKind, PeerKind::createDecoder);
    decoder.clear();
    return decoder;
  }

  void recordWrite(long durationNs, int byteCount) {
    unflushedConnections.recordWrite(durationNs, byteCount, polling);
  }

  boolean isThrottled() {
    return unflushedConnections.isThrottled();
  }

  void requestFlush(FlushTarget connection, PeerKind peerKind, OutputRate outputRate) {
    requireLoopThread();
    unflushedConnections.addConnection(connection, peerKind, outputRate.getBytesPerNs());
  }

  void requestLowPriorityFlush(NettyConnection connection) {
    requireLoopThread();
    if (!ioLoop.isShuttingDown()) {
      lowPriorityConnections.addElement(connection);
    }
  }

  /** Runs application code, whose exceptions Netty would only log. */
  void runTask(Runnable task) {
    beginStep(task);
    runTaskInStep(task);
  }

  /** As {@link #runTask}, as a part of the current step. */
  void runTaskInStep(Runnable task) {
    profiler.setStepSource(task);
    try {
      task.run();
    } catch (Throwable failure) {
      reportFailure(failure);
    }
  }

  void reportFailure(Throwable failure) {
    failureHandler.accept(failure);
  }

  private void finishIteration() {
    previousReadSocketCount = readSocketCount;
    readSocketCount = 0;
    runDeferredTasks();
    do {
      flushConnections();
    } while (ioLoop.isShuttingDown() && !unflushedConnections.isEmpty());
    for (int remaining = tasksAfterWrites.size(); remaining > 0; remaining--) {
      runTask(tasksAfterWrites.remove());
    }
    long nowNs = getTimeNs();
    boolean idle = !profiler.hasSteps();
    profiler.endIteration(nowNs);
    polling = pollingPolicy.shouldPoll(nowNs);
    if (polling && idle) {
      PollingPolicy.pauseCpu();
    }
    workPending = polling || hasUnfinishedWork();
    while (!nextIterationTasks.isEmpty() && !ioLoop.isShuttingDown()) {
      submitTask(nextIterationTasks.remove());
    }
  }

  private boolean hasUnfinishedWork() {
    return !unflushedConnections.isEmpty()
        || !deferredTasks.isEmpty()
        || !tasksAfterWrites.isEmpty();
  }

  private void runDeferredTasks() {
    while (!deferredTasks.isEmpty()) {
      runTask(deferredTasks.remove());
    }
  }

  private void flushConnections() {
    long nowNs = getTimeNs();
    unflushedConnections.setWriteIntervalNs(writeIntervalController.updateIntervalNs(nowNs));
    unflushedConnections.setRoundTripNs(writeIntervalController.getRoundTripNs());
    unflushedConnections.setLoadedRoundTripNs(writeIntervalController.getLoadedRoundTripNs());
    unflushedConnections.addTokens(nowNs - lastFlushNs);
    lastFlushNs = nowNs;
    FlushTarget connection;
    while ((connection = unflushedConnections.pollConnection()) != null) {
      beginStep(connection);
      try {
        connection.runScheduledFlush();
        writeIntervalController.countWrite();
        connection.samplePath(writeIntervalController, nowNs);
      } catch (Throwable failure) {
        reportFailure(failure);
      }
      // A failed write closes its connection, which defers the onClose call.
      runDeferredTasks();
    }
    if (!polling && !unflushedConnections.isEmpty() && nextIterationTasks.isEmpty()) {
      waitForTokens();
    }
  }

  /** Sleeps outside the poll of sockets, so that the writes of peers need not wake this thread. */
  private void waitForTokens() {
    profiler.endIteration(getTimeNs());
    LockSupport.parkNanos(lastWakeNs + unflushedConnections.getMinIterationNs() - getTimeNs());
    lastWakeNs = getTimeNs();
  }

  private void submitTask(Runnable task) {
    submitUnguardedTask(() -> runTask(task));
  }

  /** Queues {@code task}, which must not throw, or drops it if this loop has been shut down. */
  void submitUnguardedTask(Runnable task) {
    try {
      ioLoop.execute(task);
    } catch (RejectedExecutionException exception) {
      if (!ioLoop.isShuttingDown()) {
        throw exception;
      }
    }
  }

  private void requireLoopThread() {
    if (!ioLoop.inEventLoop()) {
      throw new IllegalStateException(
          "thread " + Thread.currentThread().getName() + " does not own this event loop");
    }
  }
}
