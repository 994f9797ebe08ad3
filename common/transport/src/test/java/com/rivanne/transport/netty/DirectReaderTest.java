package com.rivanne.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.rivanne.transport.FrameEncoder;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DirectReaderTest extends HostFixture {
  private final RecordingHandler accepted = new RecordingHandler();
  private final Random random = new Random(1);
  private int maxSegmentBytes = Integer.MAX_VALUE;
  private boolean corruptsRecords;

  @BeforeEach
  void requireEpoll() {
    assumeTrue(Epoll.isAvailable());
    server.listenForClients(0, _ -> accepted);
  }

  @Test
  void shouldDeliverFramesPastThePipeline() throws Exception {
    CompletableFuture<List<String>> callers = new CompletableFuture<>();
    listenWith(
        (_, _) ->
            callers.complete(
                StackWalker.getInstance()
                    .walk(frames -> frames.map(StackWalker.StackFrame::getClassName).toList())));

    connectAndSend(dialerLoop, OTHER_SERVICE, PAYLOAD);

    assertThat(callers.get(RecordingHandler.TIMEOUT_SECONDS, TimeUnit.SECONDS))
        .noneMatch(className -> className.contains("Pipeline"));
  }

  @Test
  void shouldReassembleRecordsThatAreSplitAtAnyByte() throws Exception {
    SSLSocket socket = connectClient();

    for (int segmentBytes : new int[] {1, 3, 100, 20_000}) {
      maxSegmentBytes = segmentBytes;
      assertDelivered(socket, 20 * segmentBytes);
    }
  }

  @Test
  void shouldContinueBothStreamsAfterAKeyUpdate() throws Exception {
    SSLSocket socket = connectClient();

    // Under TLS 1.3, this sends a key update and asks the peer for one.
    socket.startHandshake();
    assertDelivered(socket, 100);
    var connection = accepted.awaitOpen();
    getFirstLoop(server).execute(() -> sendFrame(connection, PAYLOAD));

    assertThat(socket.getInputStream().readNBytes(FrameEncoder.HEADER_BYTES + PAYLOAD.length))
        .endsWith(PAYLOAD);
  }

  @Test
  void shouldCloseAtARecordThatFailsAuthentication() throws Exception {
    SSLSocket socket = connectClient();
    corruptsRecords = true;

    writeFrame(socket, PAYLOAD);

    assertThat(accepted.awaitCloseReason()).containsIgnoringCase("decrypt");
    assertThat(accepted.getFrameCount()).isZero();
  }

  @Test
  void shouldDeliverTheFramesBeforeAClose() throws Exception {
    SSLSocket socket = connectClient();

    writeFrame(socket, PAYLOAD);
    socket.shutdownOutput();

    assertThat(accepted.awaitFrame()).isEqualTo(PAYLOAD);
    assertThat(accepted.awaitCloseReason()).isEqualTo("closed by peer");
  }

  private void assertDelivered(Socket socket, int payloadBytes) throws Exception {
    byte[] payload = new byte[payloadBytes];
    random.nextBytes(payload);
    writeFrame(socket, payload);
    assertThat(accepted.awaitFrame()).isEqualTo(payload);
  }

  private static void writeFrame(Socket socket, byte[] payload) throws IOException {
    FrameEncoder encoder = new FrameEncoder(0);
    encoder.beginFrame().writeBytes(payload);
    encoder.endFrame();
    socket.getOutputStream().write(encoder.getArray(), 0, encoder.getLength());
  }

  private SSLSocket connectClient() throws Exception {
    Socket tcpSocket =
        new Socket() {
          @Override
          public OutputStream getOutputStream() throws IOException {
            return new RecordStream(super.getOutputStream());
          }
        };
    resources.add(tcpSocket);
    tcpSocket.setTcpNoDelay(true);
    tcpSocket.setSoTimeout((int) TimeUnit.SECONDS.toMillis(RecordingHandler.TIMEOUT_SECONDS));
    tcpSocket.connect(server.getClientAddress());
    var socket =
        (SSLSocket)
            createSocketFactory(SslContextBuilder.forClient())
                .createSocket(tcpSocket, "server", tcpSocket.getPort(), true);
    socket.startHandshake();
    accepted.awaitOpen();
    return socket;
  }

  /** Applies {@code maxSegmentBytes} and {@code corruptsRecords} to the client's ciphertext. */
  private final class RecordStream extends FilterOutputStream {
    RecordStream(OutputStream socketStream) {
      super(socketStream);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      if (corruptsRecords) {
        bytes[offset + length - 1] ^= 1;
      }
      for (int remaining = length; remaining > 0; remaining -= maxSegmentBytes) {
        out.write(bytes, offset + length - remaining, Math.min(remaining, maxSegmentBytes));
        LockSupport.parkNanos(100_000);
      }
    }
  }
}
