package com.rivanne.benchmarks.load;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.testkit.BufferedConnection;
import com.rivanne.transport.Acceptor;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.FrameDecoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic event loop with virtual time, whose connections end in the same thread. Each
 * iteration serves one connection. It either records what a server sends, or replays that without
 * the server.
 */
final class LoopbackLoop implements EventLoop {
  private static final long ITERATION_NS = 30_000;
  private static final int BUFFER_BYTES = 8 << 20;

  private final RandomGenerator random = new SplittableRandom(1);
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private final Queue<ScheduledTask> timers =
      new PriorityQueue<>(
          Comparator.<ScheduledTask>comparingLong(timer -> timer.dueNs)
              .thenComparingLong(timer -> timer.number));
  private final List<Link> clients = new ArrayList<>();
  private final FrameDecoder decoder = new FrameDecoder(BUFFER_BYTES, BUFFER_BYTES);
  private final Queue<byte[]> serverOutput;
  private @Nullable Acceptor server;
  private long timerCount;
  private long iterationCount;

  /** Replays {@code serverOutput}, or appends to it once there is a server. */
  LoopbackLoop(Queue<byte[]> serverOutput) {
    this.serverOutput = serverOutput;
  }

  void setServer(Acceptor acceptor) {
    server = acceptor;
  }

  void runIteration() {
    iterationCount++;
    for (int count = tasks.size(); count > 0; count--) {
      tasks.remove().run();
    }
    while (!timers.isEmpty() && timers.element().dueNs <= getTimeNs()) {
      timers.remove().runTask();
    }
    runAll(deferredTasks);
    if (!clients.isEmpty()) {
      serveClient(clients.get((int) (iterationCount % clients.size())));
    }
  }

  @Override
  public long getWallTimeUs() {
    return getTimeNs() / 1000;
  }

  @Override
  public long getTimeNs() {
    return iterationCount * ITERATION_NS;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void defer(Runnable task) {
    deferredTasks.add(task);
  }

  @Override
  public void deferUntilWrite(@Nullable Connection connection, Runnable task) {
    (connection instanceof Link link ? link.tasksBeforeWrite : deferredTasks).add(task);
  }

  @Override
  public Timer schedule(long delayNs, Runnable task) {
    return new ScheduledTask(delayNs, false, task);
  }

  @Override
  public Timer scheduleRepeating(long delayNs, Runnable task) {
    return new ScheduledTask(delayNs, true, task);
  }

  @Override
  public Connection connect(Endpoint endpoint, ConnectionHandler handler) {
    Link client = new Link();
    client.handler = handler;
    if (server != null) {
      client.peer = new Link();
      client.peer.handler = server.accept(client.peer);
    }
    clients.add(client);
    return client;
  }

  private void serveClient(Link client) {
    Link peer = client.peer;
    if (peer != null) {
      ByteWriter output = new ByteWriter();
      output.writeBytes(peer.output.getArray(), 0, peer.output.getLength());
      serverOutput.add(output.toByteArray());
      peer.output.clear();
      deliverBytes(client, output.getArray(), output.getLength());
    } else {
      byte[] bytes = serverOutput.remove();
      deliverBytes(client, bytes, bytes.length);
    }
    runAll(deferredTasks);
    runAll(client.tasksBeforeWrite);
    runAll(deferredTasks);
    if (peer != null) {
      deliverBytes(peer, client.output.getArray(), client.output.getLength());
    }
    client.output.clear();
  }

  private void deliverBytes(Link target, byte[] bytes, int length) {
    decoder.clear();
    decoder.getBuffer().writeBytes(bytes, 0, length);
    for (ByteReader frame = decoder.pollFrame();
        frame != null && !target.closed;
        frame = decoder.pollFrame()) {
      target.handler.onFrame(target, frame);
    }
  }

  private static void runAll(Queue<Runnable> queue) {
    while (!queue.isEmpty()) {
      queue.remove().run();
    }
  }

  private final class ScheduledTask implements Timer {
    private final long number = timerCount++;
    private final long delayNs;
    private final Runnable task;
    private boolean repeats;
    private long dueNs;

    ScheduledTask(long delayNs, boolean repeats, Runnable task) {
      this.delayNs = delayNs;
      this.repeats = repeats;
      this.task = task;
      addToTimers();
    }

    void runTask() {
      task.run();
      if (repeats) {
        addToTimers();
      }
    }

    @Override
    public void cancel() {
      repeats = false;
      timers.remove(this);
    }

    private void addToTimers() {
      dueNs = getTimeNs() + delayNs;
      timers.add(this);
    }
  }

  private static final class Link extends BufferedConnection {
    final Queue<Runnable> tasksBeforeWrite = new ArrayDeque<>();
    ConnectionHandler handler = (_, _) -> {};
    @Nullable Link peer;
    boolean closed;

    Link() {
      super(BUFFER_BYTES);
    }

    @Override
    public void close() {
      closed = true;
    }
  }
}
