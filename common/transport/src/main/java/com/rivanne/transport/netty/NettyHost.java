package com.rivanne.transport.netty;

import com.rivanne.transport.Acceptor;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import com.rivanne.transport.WorkerKind;
import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The production {@link Host}: real threads, and TCP with TLS. */
public final class NettyHost implements Host, AutoCloseable {
  private static final int MAX_NODE_CONNECTION_COUNT = 16_384;
  private static final int MAX_CLIENT_CONNECTION_COUNT = 65_536;
  // Pool threads mostly wait for the disk, so their number does not follow the number of cores.
  private static final int MIN_POOL_THREAD_COUNT = 4;

  private final Consumer<Throwable> failureHandler;
  private final NettyEventLoops loops;
  private final Dialer dialer;
  private final NettyEventLoops auxiliaryLoop;
  // Owns the sockets of shared links, so that a busy event loop delays no other loop's frames.
  private final NettyEventLoops linkLoop;
  private final NodePort nodePort;
  private final ClientPort clientPort;
  private final EventLoopGroup listenerThread;
  // Each starts with its first channel, so only a gateway has any.
  private final EventLoopGroup handshakeThreads;
  private final List<ExecutorService> pools = new CopyOnWriteArrayList<>();
  private final Executor foregroundPool;
  private final Executor backgroundPool;
  private final Executor scanPool;
  private final LiveHeapMonitor heapMonitor;
  private final InetSocketAddress nodeAddress;
  private final @Nullable InetSocketAddress clientAddress;
  private volatile NodeCredential credential;

  /**
   * Binds the ports.
   *
   * @param failureHandler gets any exception that escapes a task or handler, on the thread that
   *     threw it; it must stop the process, because the state of that thread is then undefined
   */
  public NettyHost(HostSettings settings, Consumer<Throwable> failureHandler) throws IOException {
    this.failureHandler = failureHandler;
    credential = settings.credential();
    dialer =
        new Dialer(
            TlsContexts.createForNodeDialer(settings.credential()),
            settings.nodeId(),
            settings.resolver());
    clientPort = new ClientPort(settings.credential());
    loops = new NettyEventLoops("loop", settings.eventLoopCount(), dialer, failureHandler);
    auxiliaryLoop = new NettyEventLoops("auxiliary", 1, dialer, failureHandler);
    linkLoop = new NettyEventLoops("link", 1, dialer, failureHandler);
    // A thread started on demand would inherit the CPU of a pinned event loop.
    linkLoop.getLoop(0).execute(() -> {});
    dialer.setLinkPool(new LinkPool(linkLoop.getLoop(0), settings.resolver()));
    nodePort = new NodePort(settings, dialer.getPeerChannels(), linkLoop.getLoop(0));
    int poolThreadCount = Math.max(MIN_POOL_THREAD_COUNT, 2 * settings.eventLoopCount());
    foregroundPool = createPool("foreground", poolThreadCount);
    backgroundPool = createPool("background", poolThreadCount);
    scanPool =
        new SpareCapacityExecutor(
            createPool("scan", poolThreadCount),
            poolThreadCount,
            System::nanoTime,
            RunQueueTime::readCurrentThreadNs);
    heapMonitor =
        new LiveHeapMonitor(
            createWorker("heap-monitor", WorkerKind.DEDICATED), new LiveHeapMonitor.JvmHeap());
    listenerThread = createIoThreads("listener", 1);
    handshakeThreads = createIoThreads("handshake", Math.max(1, settings.eventLoopCount() / 2));
    try {
      nodeAddress =
          new PortListener(PeerKind.NODE, MAX_NODE_CONNECTION_COUNT, nodePort::acceptChannel)
              .bind(listenerThread, settings.nodeAddress());
      clientAddress =
          settings.clientAddress() == null
              ? null
              : new PortListener(
                      PeerKind.CLIENT, getClientConnectionLimit(), clientPort::acceptChannel)
                  .bind(handshakeThreads, settings.clientAddress());
    } catch (IOException exception) {
      close();
      throw exception;
    }
  }

  public InetSocketAddress getNodeAddress() {
    return nodeAddress;
  }

  public InetSocketAddress getClientAddress() {
    return Objects.requireNonNull(clientAddress, "this node has no client port");
  }

  public NodeCredential getCredential() {
    return credential;
  }

  /** Presents {@code renewed} on new connections. Open ones continue. */
  public synchronized void replaceCredential(NodeCredential renewed) {
    dialer.setCredential(renewed);
    nodePort.setCredential(renewed);
    clientPort.setCredential(renewed);
    credential = renewed;
  }

  /** Returns a loop that dials as this node, for work that must stay off the order path. */
  public EventLoop getAuxiliaryLoop() {
    return auxiliaryLoop.getLoop(0);
  }

  @Override
  public List<EventLoop> getEventLoops() {
    return loops.getEventLoops();
  }

  @Override
  public void listen(int loopIndex, int serviceId, Acceptor acceptor) {
    nodePort.addAcceptor(
        loopIndex, serviceId, new LoopAcceptor(loops.getLoop(loopIndex), acceptor));
  }

  @Override
  public void listenForClients(int loopIndex, Acceptor acceptor) {
    clientPort.addAcceptor(new LoopAcceptor(loops.getLoop(loopIndex), acceptor));
  }

  @Override
  public Executor createWorker(String name, WorkerKind kind) {
    Executor pool =
        switch (kind) {
          case DEDICATED -> createPool(name, 1);
          case FOREGROUND -> foregroundPool;
          case BACKGROUND -> backgroundPool;
          case SCAN -> scanPool;
        };
    return new SerialExecutor(pool, failureHandler);
  }

  @Override
  public long getMaxHeapBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  @Override
  public boolean exceedsLiveHeap(long limitBytes) {
    return heapMonitor.exceedsLimit(limitBytes);
  }

  @Override
  public boolean isOversubscribed() {
    return Host.isProcessOversubscribed();
  }

  @Override
  public long getProcessId() {
    return ProcessHandle.current().pid();
  }

  /** Closes the ports and connections. A worker's current task may still be running afterwards. */
  @Override
  public void close() {
    listenerThread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    handshakeThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    loops.close();
    auxiliaryLoop.close();
    linkLoop.close();
    pools.forEach(ExecutorService::shutdown);
  }

  /** Clients must leave the gateway file descriptors for its connections to other nodes. */
  private static int getClientConnectionLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? (int) Math.min(MAX_CLIENT_CONNECTION_COUNT, unix.getMaxFileDescriptorCount() / 4 * 3)
        : MAX_CLIENT_CONNECTION_COUNT;
  }

  private static EventLoopGroup createIoThreads(String name, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(name, true), Sockets.createIoHandlerFactory());
  }

  private Executor createPool(String name, int threadCount) {
    ExecutorService pool = ThreadPools.createPool(name, threadCount);
    pools.add(pool);
    return pool;
  }
}
