package com.rivanne.benchmarks.http;

import com.rivanne.client.ClientCredential;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** A blocking keep-alive connection, which costs less than the server that it measures. */
final class HttpConnection implements Closeable {
  private static final String LENGTH_HEADER = "content-length: ";

  private final Socket socket;
  private final BufferedReader input;
  private final String headers;

  HttpConnection(URI url, ClientCredential credential) throws IOException {
    var tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(credential.authority())
                .build();
    socket = tls.context().getSocketFactory().createSocket(url.getHost(), url.getPort());
    socket.setTcpNoDelay(true);
    // One character for each byte, so that the content length counts characters.
    input =
        new BufferedReader(
            new InputStreamReader(socket.getInputStream(), StandardCharsets.ISO_8859_1));
    headers =
        " HTTP/1.1\r\nHost: "
            + url.getAuthority()
            + "\r\nAuthorization: Bearer "
            + credential.token()
            + "\r\nContent-Length: ";
  }

  /** Returns the body of the response, whatever its status. {@code body} must be ASCII. */
  String sendRequest(String methodAndPath, String body) throws IOException {
    socket
        .getOutputStream()
        .write(
            (methodAndPath + headers + body.length() + "\r\n\r\n" + body)
                .getBytes(StandardCharsets.US_ASCII));
    int length = 0;
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      if (line.startsWith(LENGTH_HEADER)) {
        length = Integer.parseInt(line.substring(LENGTH_HEADER.length()));
      }
    }
    CharBuffer content = CharBuffer.allocate(length);
    while (content.hasRemaining()) {
      if (input.read(content) < 0) {
        throw new EOFException("the server closed the connection within a body");
      }
    }
    return content.flip().toString();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private String readLine() throws IOException {
    return Objects.requireNonNull(input.readLine(), "the server closed the connection");
  }
}
