package com.rivanne.web.server;

import com.rivanne.transport.netty.ListenerTls;
import com.rivanne.transport.netty.NodeCredential;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.OptionalSslHandler;
import java.net.InetAddress;
import java.util.function.Supplier;

/** Creates the TLS handlers of an HTTP port. Thread-safe. */
final class ServerTls {
  private final ListenerTls tls;

  ServerTls(Supplier<NodeCredential> credentialSource) {
    tls = new ListenerTls(credentialSource);
  }

  /** A port on a loopback address also accepts plain HTTP, which never crosses a network. */
  ChannelHandler createHandler(Channel channel, InetAddress bindAddress) {
    return bindAddress.isLoopbackAddress()
        ? new OptionalSslHandler(tls.getContext())
        : tls.getContext().newHandler(channel.alloc());
  }
}
