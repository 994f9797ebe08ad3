package com.rivanne.transport.netty;

import com.rivanne.transport.Connection;
import com.rivanne.transport.EventLoop;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.IoEventLoop;
import io.netty.channel.MultithreadEventLoopGroup;
import java.security.cert.X509Certificate;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Event loops on daemon threads. An exception that escapes a task or handler goes to the failure
 * handler, on the thread that threw it. Thread-safe.
 */
public final class NettyEventLoops implements AutoCloseable {
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

  private final Dialer dialer;
  private final List<NettyEventLoop> loops;
  private @Nullable NettyEventLoops handshakeLoops;

  NettyEventLoops(
      String threadName, int loopCount, Dialer dialer, Consumer<Throwable> failureHandler) {
    this.dialer = dialer;
    loops =
        IntStream.range(0, loopCount)
            .mapToObj(
                index ->
                    new NettyEventLoop(threadName + "-" + index, loopCount, dialer, failureHandler))
            .toList();
  }

  /**
   * Creates loops that connect to the client ports of gateways certified by {@code authority}. Each
   * has a second thread for TLS handshakes, which would stall its sessions for 1 ms each.
   */
  public static NettyEventLoops createForClient(
      String threadName,
      int loopCount,
      X509Certificate authority,
      Consumer<Throwable> failureHandler) {
    Dialer dialer = new Dialer(TlsContexts.createForClient(authority), Connection.NO_NODE, null);
    var clientLoops = new NettyEventLoops(threadName, loopCount, dialer, failureHandler);
    var handshakeLoops =
        new NettyEventLoops("handshake-" + threadName, loopCount, dialer, failureHandler);
    for (int index = 0; index < loopCount; index++) {
      dialer.setHandshakeLoop(clientLoops.getLoop(index), handshakeLoops.getLoop(index));
      // A thread started on demand would inherit the CPU of a pinned event loop.
      handshakeLoops.getLoop(index).execute(() -> {});
    }
    clientLoops.handshakeLoops = handshakeLoops;
    return clientLoops;
  }

  /** Creates one loop that connects to node ports with the operator's certificate. */
  public static NettyEventLoops createForOperator(
      NodeCredential credential, NodeResolver resolver, Consumer<Throwable> failureHandler) {
    Dialer dialer =
        new Dialer(TlsContexts.createForNodeDialer(credential), Connection.NO_NODE, resolver);
    return new NettyEventLoops("operator", 1, dialer, failureHandler);
  }

  public List<EventLoop> getEventLoops() {
    return List.copyOf(loops);
  }

  /** Returns the index of the loop whose thread calls this. */
  public int getCurrentLoopIndex() {
    for (int index = 0; index < loops.size(); index++) {
      if (loops.get(index).getIoLoop().inEventLoop()) {
        return index;
      }
    }
    throw new IllegalStateException(
        Thread.currentThread().getName() + " is not one of these loops");
  }

  /** Returns a bootstrap for a server of another protocol, whose channels run on these loops. */
  public ServerBootstrap createServerBootstrap() {
    Iterator<NettyEventLoop> unusedLoops = loops.iterator();
    var group =
        new MultithreadEventLoopGroup(loops.size(), (Executor) Runnable::run) {
          @Override
          protected IoEventLoop newChild(Executor executor, Object... arguments) {
            return unusedLoops.next().getIoLoop();
          }
        };
    return Sockets.createServerBootstrap().group(group);
  }

  NettyEventLoop getLoop(int loopIndex) {
    return loops.get(loopIndex);
  }

  /** Closes all connections and stops the threads. Waits for them, unless called on one. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The termination futures are awaited below.
  public void close() {
    for (NettyEventLoop loop : loops) {
      // As a task, so that frames written by earlier tasks are flushed first.
      loop.execute(
          () -> loop.getIoLoop().shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    }
    dialer.close();
    if (handshakeLoops != null) {
      handshakeLoops.close();
    }
    if (loops.stream().noneMatch(loop -> loop.getIoLoop().inEventLoop())) {
      for (NettyEventLoop loop : loops) {
        loop.getIoLoop()
            .terminationFuture()
            .awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      }
    }
  }
}
