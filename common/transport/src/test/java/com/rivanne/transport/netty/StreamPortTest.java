package com.rivanne.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StreamPortTest {
  private static final int LOGON_BYTE = 1;

  private InetSocketAddress address;
  private SSLContext context;

  @BeforeEach
  void bindPort() throws Exception {
    NodeCredential credential = new TestCertificates().issueCredential("gateway");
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
    context = ((JdkSslContext) builder.build()).context();
  }

  @Test
  void shouldCloseOldestAnonymousConnectionOfFullPort() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < 32; index++) {
        sockets.add(
            context.getSocketFactory().createSocket(address.getAddress(), address.getPort()));
        checkEcho(sockets.getLast(), index == 0 ? LOGON_BYTE : 7);
      }

      checkEcho(sockets.getFirst(), 7);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void shouldSendNoSessionTicketBeforeFirstMessage() throws IOException {

    try (Socket socket =
        context.getSocketFactory().createSocket(address.getAddress(), address.getPort())) {
      checkEcho(socket, 7);
      // The JDK caches the session of the handshake, and one more for each ticket.
      assertThat(Collections.list(context.getClientSessionContext().getIds())).hasSize(1);
    }
  }

  private static void checkEcho(Socket socket, int value) throws IOException {
    socket.setSoTimeout(20_000);
    socket.getOutputStream().write(value);
    assertThat(socket.getInputStream().read()).isEqualTo(value);
  }

  private static final class EchoHandler extends ChannelInboundHandlerAdapter {
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The client's read checks the write.
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (((ByteBuf) message).getByte(0) == LOGON_BYTE) {
        StreamPort.markAuthenticated(context.channel());
      }
      context.writeAndFlush(message);
    }
  }
}
