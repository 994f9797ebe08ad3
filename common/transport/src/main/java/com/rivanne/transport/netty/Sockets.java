package com.rivanne.transport.netty;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollSocketChannelConfig;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.security.cert.X509Certificate;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Selects epoll where it is available and NIO elsewhere, and sets socket options. */
final class Sockets {
  // The largest buffer that the pooled allocator caches for each thread, and so reuses at once.
  static final int READ_BYTES = 32 << 10;
  private static final int KEEPALIVE_IDLE_SECONDS = 5;
  private static final int KEEPALIVE_INTERVAL_SECONDS = 1;
  private static final int KEEPALIVE_PROBE_COUNT = 5;
  // After a longer partition, reconnecting is quicker than TCP's retransmission backoff.
  private static final int UNACKNOWLEDGED_DATA_TIMEOUT_MS = 10_000;

  // TCP_CLOSE in netinet/tcp.h.
  private static final int TCP_STATE_CLOSE = 7;
  private static final boolean USES_EPOLL = NativeAccess.IS_PERMITTED && Epoll.isAvailable();

  private Sockets() {}

  static IoHandlerFactory createIoHandlerFactory() {
    return USES_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  static Channel createChannel() {
    return USES_EPOLL
        ? CongestionControl.replaceBbr(new EpollSocketChannel())
        : new NioSocketChannel();
  }

  static ServerChannel createServerChannel() {
    return USES_EPOLL
        ? CongestionControl.replaceBbr(new EpollServerSocketChannel())
        : new NioServerSocketChannel();
  }

  /**
   * Its channels get the allocators of {@link #configureChannel}. With other classes, a metrics
   * scrape would deoptimize the socket code of every event loop; see
   * journal/decisions/performance/deoptimization.md.
   */
  static ServerBootstrap createServerBootstrap() {
    ChannelFactory<ServerChannel> channelFactory = Sockets::createServerChannel;
    return new ServerBootstrap()
        .channelFactory(channelFactory)
        .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
        .childOption(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(READ_BYTES));
  }

  static void configureChannel(Channel channel, PeerKind peerKind) {
    ChannelConfig config = channel.config();
    config.setOption(ChannelOption.TCP_NODELAY, true);
    config.setOption(ChannelOption.SO_KEEPALIVE, true);
    config.setAllocator(PooledByteBufAllocator.DEFAULT);
    config.setRecvByteBufAllocator(
        new FixedRecvByteBufAllocator(READ_BYTES)
            .maxMessagesPerRead(peerKind.getMaxReadsPerIteration()));
    if (peerKind == PeerKind.NODE && config instanceof EpollSocketChannelConfig epollConfig) {
      epollConfig
          .setTcpKeepIdle(KEEPALIVE_IDLE_SECONDS)
          .setTcpKeepIntvl(KEEPALIVE_INTERVAL_SECONDS)
          .setTcpKeepCnt(KEEPALIVE_PROBE_COUNT)
          .setTcpUserTimeout(UNACKNOWLEDGED_DATA_TIMEOUT_MS);
    }
  }

  // A channel that fails to close is unusable either way.
  @SuppressWarnings("FutureReturnValueIgnored")
  static void closeChannel(Channel channel) {
    channel.close();
  }

  /** Closes {@code channel} with a TCP reset, and without the closing message of TLS. */
  @SuppressWarnings("FutureReturnValueIgnored")
  static void resetChannel(Channel channel) {
    if (channel.isActive()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      channel.pipeline().firstContext().close();
    }
  }

  /**
   * Returns whether the peer has reset the connection, and its last bytes arrived over {@code
   * minAgeNs} ago. Always false without epoll.
   */
  static boolean isAbandoned(Channel channel, long minAgeNs) {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
      return false;
    }
    EpollTcpInfo info = socket.tcpInfo();
    return info.state() == TCP_STATE_CLOSE
        && TimeUnit.MILLISECONDS.toNanos(info.lastDataRecv()) > minAgeNs;
  }

  /**
   * Returns the time since the peer last sent bytes or made room for more, whether or not this
   * process has read them. Long.MAX_VALUE without epoll.
   */
  static long getPeerIdleTimeNs(Channel channel) {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
      return Long.MAX_VALUE;
    }
    EpollTcpInfo info = socket.tcpInfo();
    // A retransmission also counts as sent data, but needs no living peer.
    long sendIdleMs = info.retransmits() == 0 ? info.lastDataSent() : Long.MAX_VALUE;
    return TimeUnit.MILLISECONDS.toNanos(Math.min(info.lastDataRecv(), sendIdleMs));
  }

  /** Returns the message of the root cause of {@code failure}. */
  static String describeFailure(Throwable failure) {
    if (failure instanceof ClosedChannelException && failure.getCause() == null) {
      return "connection closed";
    }
    Throwable cause = failure.getCause();
    if (cause != null) {
      return describeFailure(cause);
    }
    String message = failure.getMessage();
    // The native transport prefixes the name of the system call and the error number.
    return message == null
        ? failure.getClass().getSimpleName()
        : message.replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "");
  }

  static String describeAddress(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? NetUtil.toSocketAddressString(address)
        : "";
  }

  static String describeCertificate(Channel channel) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    try {
      return tls != null
              && tls.engine().getSession().getPeerCertificates()[0]
                  instanceof X509Certificate certificate
          ? certificate.getSubjectX500Principal().getName()
              + " serial "
              + certificate.getSerialNumber().toString(16)
          : "";
    } catch (SSLPeerUnverifiedException exception) {
      return "";
    }
  }
}
