package com.rivanne.transport.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import org.slf4j.LoggerFactory;

/**
 * Replaces BBR on a native socket. BBR sizes its window from the shortest round trip, so it starves
 * a busy connection on a path whose round trip varies; see
 * journal/decisions/performance/shared-links.md.
 */
final class CongestionControl {
  // From netinet/in.h and netinet/tcp.h.
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;
  // The only algorithm that every Linux kernel has, and permits without privileges.
  private static final String REPLACEMENT = "reno";
  private static final RawUnixChannelOption OPTION =
      new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, REPLACEMENT.length());

  private CongestionControl() {}

  /** Call before {@code channel} connects or listens. Accepted sockets inherit the algorithm. */
  static <C extends Channel> C replaceBbr(C channel) {
    try {
      if (readAlgorithmPrefix(channel).startsWith("bbr")) {
        channel.config().setOption(OPTION, ByteBuffer.wrap(REPLACEMENT.getBytes(US_ASCII)));
      }
    } catch (ChannelException exception) {
      LoggerFactory.getLogger(CongestionControl.class)
          .debug("The kernel refuses TCP_CONGESTION, so its default applies", exception);
    }
    return channel;
  }

  /** Returns the first four bytes of the algorithm's name. */
  static String readAlgorithmPrefix(Channel channel) {
    return US_ASCII.decode(channel.config().getOption(OPTION)).toString();
  }
}
