package com.rivanne.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reports the {@code TCP_INFO} of one connection to its process's {@link PathStatistics}. */
final class PathSampler {
  private static final long SAMPLE_INTERVAL_NS = PathStatistics.WINDOW_NS / 2;

  private final EpollSocketChannel channel;
  private final InetAddress peerAddress;
  private final EpollTcpInfo tcpInfo = new EpollTcpInfo();
  private long nextSampleNs;

  private PathSampler(EpollSocketChannel channel, InetAddress peerAddress, long nowNs) {
    this.channel = channel;
    this.peerAddress = peerAddress;
    nextSampleNs = nowNs;
  }

  /**
   * Returns null without epoll, for a peer on this host, and for a firm's connection, whose packet
   * loss must not slow other firms.
   */
  static @Nullable PathSampler create(Channel channel, PeerKind peerKind, long nowNs) {
    if (peerKind == PeerKind.CLIENT || !(channel instanceof EpollSocketChannel socket)) {
      return null;
    }
    InetSocketAddress local = socket.localAddress();
    InetSocketAddress remote = socket.remoteAddress();
    if (local == null || remote == null) {
      return null;
    }
    InetAddress peerAddress = remote.getAddress();
    return peerAddress.isLoopbackAddress() || peerAddress.equals(local.getAddress())
        ? null
        : new PathSampler(socket, peerAddress, nowNs);
  }

  void sampleIfDue(WriteIntervalController controller, long nowNs) {
    if (nowNs - nextSampleNs < 0) {
      return;
    }
    nextSampleNs = nowNs + SAMPLE_INTERVAL_NS;
    long previousRetransmissionCount = tcpInfo.totalRetrans();
    try {
      channel.tcpInfo(tcpInfo);
    } catch (ChannelException exception) {
      // The socket has closed, which its connection reports.
      return;
    }
    // The kernel reports 0 until it has measured a round trip.
    if (tcpInfo.rtt() > 0) {
      controller
          .getPathStatistics()
          .addSample(
              peerAddress,
              TimeUnit.MICROSECONDS.toNanos(tcpInfo.rtt()),
              tcpInfo.totalRetrans() != previousRetransmissionCount,
              nowNs);
    }
  }
}
