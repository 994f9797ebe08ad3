package com.rivanne.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Collections;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;

class StreamPortTest {
  @Test
  void shouldSendNoSessionTicketBeforeFirstMessage() throws Exception {
    NodeCredential credential = new TestCertificates().issueCredential("gateway");
    InetSocketAddress address;
    try (ServerSocket unused = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = (InetSocketAddress) unused.getLocalSocketAddress();
    }
    new StreamPort(
            "test",
            1,
            () -> credential,
            (_, channel) -> channel.pipeline().addLast(new EchoHandler()))
        .bind(address, 16);
    var builder =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(credential.authority());
    SSLContext context = ((JdkSslContext) builder.build()).context();

    try (Socket socket =
        context.getSocketFactory().createSocket(address.getAddress(), address.getPort())) {
      socket.setSoTimeout(20_000);
      socket.getOutputStream().write(7);
      assertThat(socket.getInputStream().read()).isEqualTo(7);
      // The JDK caches the session of the handshake, and one more for each ticket.
      assertThat(Collections.list(context.getClientSessionContext().getIds())).hasSize(1);
    }
  }

  private static final class EchoHandler extends ChannelInboundHandlerAdapter {
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The client's read checks the write.
    public void channelRead(ChannelHandlerContext context, Object message) {
      context.writeAndFlush(message);
    }
  }
}
